# While an archive restarted, calls failed at once and asked for an archive

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** With the listed archive away for 5 s, new orders were held within a second.

**Cause.** Two nodes that had pruned a payment counted as witnesses that no node had it.

**Fix.** A node that has not answered is waited for, for four patiences, and is then named in the error.

**Cost.** With a dead node and pruned unknown payments, such a call takes 12 s.

**Test.** `TestANodeThatMayBeAnArchiveIsWaitedFor`, and its twin in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
