# A fetched snapshot left the disk full

**Found by** the simulator, when an unrelated change shifted the timing of `TestOrphansMakeRoomForAGrownLedger`.

**How it showed.** A node whose disk was full of orphans deleted 59 KB of them to save a fetched snapshot of 102 KB. That left 4 KB,
which the next few certificates and anchor entries took, although 3 MB of orphans were settled.

**Cause.** The node made room for the snapshot and for nothing after it. Ordinary pruning spares orphans until the node has followed
the chain past their replay, and a full node stores no batches with which to follow it.

**Fix.** Once a fetched snapshot is saved, the node deletes as many of the batches that it settles as leave half a margin beyond its
next snapshot. It is then no longer full. Owed orphans stay, as do batches that its archive lacks.

**Cost.** Such a node holds fewer settled orphans for a peer that restarts. A power cut between the two steps leaves it as full as before.

**Tests.** `TestOrphansMakeRoomForAGrownLedger` and `TestAFetchedSnapshotLeavesRoomForTheBatchesAfterIt`.
