# A node exits if it can't delete the snapshot that a fetched one replaces

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With a base whose inode was bad, the node saved a peer's snapshot and then stopped.

**Cause.** Installing a snapshot, and making room at a start, took every I/O error for fatal.

**Fix.** A failed deletion is passed over, and after a failed write the node fetches again. It still stops if it had already deleted its own files to make room, since only a start can go on without them.

**Cost.** None.

**Test.** `TestNoFailedCallOnAFetchedSnapshotStopsTheNode`.
