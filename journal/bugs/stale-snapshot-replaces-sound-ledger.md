# After one failed read, a stale peer's snapshot replaces a node's sound ledger

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** A validator that could not read its base took a snapshot at height 48, and deleted its own up to 160. The batches between were pruned everywhere.

**Cause.** [The first fix](passing-read-error-deletes-ledger.md) kept the files only until any snapshot came, and a fetched one was compared with genesis.

**Fix.** If an I/O error cost the start its state, no state is fetched or saved unless the stored batches lead from it to the newest unread snapshot.

**Cost.** Such a node may wait for its peers' next snapshot, and on a halted chain for a restart or an emptied `data/`. Files that were read and failed a checksum still give way to any snapshot, since no start can load them. [Both were mended later](stale-snapshot-replaces-damaged-ledger.md).

**Test.** `TestNoStaleStateReplacesSnapshotsThatCouldNotBeRead`.
