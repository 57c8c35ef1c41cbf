# `waive` gave up on payments that a silent archive had

**Found by** a tester, a model, from reading. A story in each client showed it.

**How it showed.** Two nodes had pruned a lost book's payment, and the listed archive was down. `waive` succeeded, so the order could pay again.

**Cause.** The comparison names the nodes that never answered, and only a held order's message used that.

**Fix.** Nothing is waived until every listed node has said that it lacks the payments.

**Cost.** A node that is gone for good must be left out.

**Test.** `TestNothingIsWaivedThatASilentNodeMayHave`, and a TypeScript story.

**Since the rewrite for orders,** its tests are gone. `TestAWalletThatPaysOnceAWeekNeedsNoArchive` has its story.
