# One revoked payment behind a missing nonce stopped all pruning

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Four validators with small disks refused all payments, with everything anchored. None of them had an orphan on disk.

**Cause.** [An earlier fix](orphans-let-go-before-their-outcome-is-final.md) keeps orphans until the block that settled them is anchored. It took every block for such a one while any payment was still owed.

**Fix.** Only a block after which fewer are owed counts. And pruning [goes on around orphans](orphans-keep-all-later-history.md).

**Cost.** None.

**Test.** `TestAPaymentBehindAGapStopsNoPruning`.
