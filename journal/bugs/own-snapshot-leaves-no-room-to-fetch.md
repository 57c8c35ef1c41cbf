# A node with room for one snapshot can never fetch another

**Found by** a model that read the code.

**How it showed.** It was worked out from the thresholds. A node whose base is damaged, or whose peers have pruned past it, waits for room that its own useless files take.

**Cause.** Only batches counted as room that a fetched snapshot may take.

**Fix.** The node's own snapshots count too. They go only once the fetched state is whole and checked in memory, only if that is enough, and only if replaying is no way on.

**Cost.** A crash during that write means a second fetch.

**Test.** `TestAFetchedSnapshotTakesTheRoomOfADamagedOne`, `TestANodeWithRoomForOneSnapshotComesBack`.
