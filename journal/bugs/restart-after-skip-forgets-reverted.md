# A restart after a skip to a snapshot forgot reverted payments

**Found by** a tester, a model that had not written the code, on real processes. It proved what the fix of `reverted-back-to-pending` had left.

**How it showed.** A holder of revoked payments came back by a snapshot and was restarted. `dropped` and `reverted` became 410, and the owed payment was `pending` when posted again.

**Cause.** Only memory said which batches a reset had discarded. At a start every indexed batch counts as an orphan, and those below the snapshot were given up, since they might be anchored.

**Fix.** `data/history/discarded` lists them. A start keeps those, and indexes again any that the index has lost. That also settles a lead: deleting `data/index` lost the receipts of settled orphans.

**Cost.** 32 bytes a batch, and one synced write when a reset, a carry or pruning changes the list. A damaged list counts as empty. Batches that an earlier release had already settled are not listed, and stay as they were.

**Test.** `TestDiscardedPaymentsKeepTheirReceiptsThroughAnyRestart`, with a clean stop, a crash and a deleted index. `TestACarriedBatchIsNoOrphanAfterARestart` guards the list.
