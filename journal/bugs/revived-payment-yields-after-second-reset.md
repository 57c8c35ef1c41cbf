# A payment that paid on the second fork counted as failed

**Found by** a tester, a model, on real processes.

**How it showed.** It failed on fork 0 and paid in fork 1's fallback. After a second reset it was dropped.

**Cause.** The pool lined up its first copy, and went by that one's result and place.

**Fix.** Only the copy that had paid is lined up. That also mends a first copy that fails ahead of its money, if both are read by then.

**Cost.** With two forks' orphans in the pool, each reading walks them all.

**Test.** `TestAPaymentThatFailedOnOneForkAndPaidOnTheNextPays` failed before, both ways.
