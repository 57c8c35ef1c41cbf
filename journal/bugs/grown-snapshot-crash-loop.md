# A node short of room crash-looped on a snapshot that had outgrown its ledger

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A node stopped at 200 accounts came back to 30,000 with 1.3 MB free, and exited five times in 2 s with "no space left on device".

**Cause.** The test of room measured the node's own ledger, and a failed write of a fetched snapshot was fatal.

**Fix.** The first piece proves the snapshot's size, and the download ends there if that would not fit. If the disk fills all the same, the node warns and stays behind.

**Cost.** One piece is fetched in vain after each start.

**Test.** `TestRoomToJumpIsRoomForTheSnapshotOnOffer`. The failed write itself has no test.
