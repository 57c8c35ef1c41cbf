# A holder with a full disk never offered its orphans

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The only holder of a revoked payment was up and linked for 90 s. The payment was not re-included, and a rival took its nonce.

**Cause.** A node offered only orphans that it had set against the new fork's batches, and a full node stores none. Reading them [at its newest block](full-node-never-prunes-after-reset.md) did not help here, since that block was still in the carry.

**Fix.** Until it can tell, a full node offers every orphan that it holds off its own chain. Its peers decide which are owed, as they do for any offer.

**Cost.** A peer that has pruned the carry and restarted may read carried batches again, and hold other payments back for seconds.

**Test.** `TestAHolderWithNoRoomToCatchUpOffersItsOrphans`.
