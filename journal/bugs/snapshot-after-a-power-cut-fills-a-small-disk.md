# A snapshot after a power cut fills a small disk

**Found by** a model that ran the scripted simulations on protocol 7, whose draws differ from those of protocol 6.

**How it showed.** A node with a small disk lets its orphans go to make room for a peer's snapshot, and loses power before it has saved that. It restarts with 112 KB free, fetches the snapshot again, installs it and stores the next batch. The script's next measurement, 0.1 s later, finds no free byte.

**Cause.** The snapshot took 101 KB, but only batches were counted against the last measure of the disk. The next batch was already checked, so it was stored before the next measure.

**Fix.** An installed snapshot counts toward "full" until the disk is measured again. It does not count toward shedding, since the measure may already show a download that was written as it came.

**Cost.** A node with under two snapshots of room can wait 250 ms for its next batch.

**Test.** `TestOrphansMakeRoomForAGrownLedger`, which failed first.
