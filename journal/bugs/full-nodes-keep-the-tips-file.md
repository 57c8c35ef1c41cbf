# Full nodes never deleted the file with their newest batch

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Another file filled the small disks of two validators of four. They kept 14 MB of final batches, and payments stopped.

**Cause.** Only a later batch frees that file, and [an earlier fix](fallback-fills-disks-and-halts.md) had stopped full proposers from building one.

**Fix.** A file holds at most an eighth of a margin, and one batch more, so nearly all history can go without it.

**Cost.** More files on a disk under 4 GiB. A node with no history but that one file still waits for room.

**Test.** `TestASmallDiskThatIsFullOfFinalBatchesIsPrunedWithNoFurtherBatch`.
