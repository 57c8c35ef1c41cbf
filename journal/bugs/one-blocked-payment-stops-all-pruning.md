# One revoked payment behind a missing nonce stopped all pruning

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Four validators with small disks refused all payments, with everything anchored. None of them had an orphan on disk.

**Cause.** [An earlier fix](orphans-let-go-before-their-outcome-is-final.md) keeps orphans until the block that settled them is anchored. It took every block for such a one while any payment was still owed.

**Fix.** Only a block after which fewer are owed counts. And a node that is short of room [keeps only what follows its own orphans](reset-on-full-disks-never-ends.md).

**Cost.** The holder itself still keeps all from that batch on, for up to an hour, since only the oldest files can go. If it runs out of room it falls behind, and goes on serving the batch.

**Test.** `TestAPaymentBehindAGapStopsNoPruningButItsHolders`.
