# A disk full of orphans had no room for the snapshot that settled them

**Found by** a model, in the simulator, after [another fix](certificates-use-up-the-margin.md).

**How it showed.** A full node lacked the end of a carry, and the ledger had outgrown its spare room. It waited for its operator.

**Cause.** Only its peers' snapshot could show that the orphans were settled, and a snapshot was used only once it was saved.

**Fix.** The node builds the fetched state in memory, and sets its files against that by [the rule of pruning](blocked-payment-pins-settled-orphans.md). It deletes as many settled ones as it must, and then saves the snapshot. If they would not be enough it deletes none, and tries again a minute later. It never runs on a snapshot that is only in memory, which had seemed the only way.

**What failed.** After a power cut between the deletion and the save, a node with no earlier snapshot refused to start, since its batches no longer began at genesis. It now leaves the mark that a loan leaves.

**Cost.** If another program takes the freed room in that moment, the node [deletes the other settled files](catching-up-fills-a-tiny-disk.md). If that is not enough it stops, and goes on at its next start. A node whose archive has not passed those batches deletes none, and still needs room.

**Tests.** `TestOrphansMakeRoomForAGrownLedger`, `TestPowerLossWhileASnapshotReplacesOrphansKeepsWhatIsOwed` and `TestASnapshotThatSettlesTooLittleDeletesNothing`.
