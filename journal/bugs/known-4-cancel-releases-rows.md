# A later payment made 2,952 cancelled rows pay

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** 5,000 rows waited behind a gap, and their cancel timed out. A payment of 2 closed the gap.

**Cause.** The gap's payment was posted together with the voids, whose refusals were ignored.

**Fix.** Before any post, the wallet looks for cancelled orders above it. It posts their voids to every node, needs two to take them all, and gives them 3 s to spread. Only then does it use a lower nonce. Refusing the later payment instead would gain nothing, since the repeated cancel must take these very steps.

**Cost.** Such a call waits 3 s.

**Test.** `TestWhatWasStoppedDoesNotPay`.

**Since the rewrite for orders,** its tests are gone. Orders have no nonces, so none waits behind another, and no payment lets another in. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
Since [payrolls are sealed](../sealed-payrolls.md), `TestRowsThatWaitOutAHaltLoseToTheirCancel` tells this story on real processes.
