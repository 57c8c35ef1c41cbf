# A snapshot that failed its checksum gave way to a stale peer's older one

**Found by** a model that read [the fix for unreadable files](stale-snapshot-replaces-sound-ledger.md). It was not shown on real processes.

**How it showed.** In a test, one start read a wrong byte from a sound base. The store took a snapshot at height 2, and deleted its own up to 12, with the batches between pruned.

**Cause.** Only an I/O error guarded the files. But a disk can give wrong bytes once, and a file with one bad bit may be all that is left of a ledger.

**Fix.** Any start that loses its state takes only a state that leads as far as its files did. Alone, that could halt a chain that needs the node, since peers take no snapshot at rest. So the node asks for one at the checkpoint, and a peer takes it. That also ends the earlier fix's wait.

**Cost.** Any peer can have a node take one snapshot a minute. The release before ignores the request, so among such peers the node waits for their next.

**Tests.** `TestNoStaleStateReplacesSnapshotsThatFailedTheirChecksum`, `TestANodeThatCanUseNoListedSnapshotAsksForANewOne`, `TestAPeerCanHaveANewerSnapshotButNotOften`.
