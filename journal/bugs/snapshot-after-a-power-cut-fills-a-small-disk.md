# A snapshot after a power cut fills a small disk

**Found by** a model that ran the scripted simulations on protocol 7, whose draws differ from those of protocol 6.

**How it showed.** A node with a small disk lets its orphans go to make room for a peer's snapshot, and loses power before it has saved that. It restarts with 112 KB free, fetches the snapshot again, installs it and stores the next batch. The script's next measurement, 0.1 s later, finds no free byte.

**Cause.** Not traced. The node said that its disk was full before it stored that batch.

**Fix.** None yet.

**Test.** `TestOpenASnapshotAfterAPowerCutFillsASmallDisk`. `TestOrphansMakeRoomForAGrownLedger` runs the same case on protocol 6, where it passes.
