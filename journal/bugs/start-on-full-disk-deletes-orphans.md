# A start on a full disk could delete batches that a fallback still needed

**Found by** a tester, a model that had not written the code, by reading. It was not shown on real processes.

**Cause.** A running node prunes nothing while discarded payments are owed. The pruning that a start does on a nearly full disk comes before the replica exists, and knew nothing of that.

**Fix.** It spares the batches in `data/history/discarded` whose payments may not all have expired. A node that waits for room tries again each minute, so the wait ends by itself.

**Cost.** With under 1 MiB free and nothing else to delete, such a start waits for room, or for up to an hour.

**Test.** `TestAStartOnAFullDiskKeepsDiscardedBatchesUntilTheirPaymentsExpire` checks which those are, and `TestPruningLeavesOnlyTheFilesOfSparedBatches` that they stay.

**The lead's other half,** that `KeepsOrphans` was false while orphans were being read into the pool, no longer holds: it counts the batches being fed.
