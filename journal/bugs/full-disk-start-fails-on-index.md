# On a full disk a node could not start

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Every start exited on writing `batches-000001.index`, before it could make room.

**Cause.** That file is only a cache, but its write was fatal.

**Fix.** A write that only saves time is dropped on a full disk. That holds for the receipt index too, whose run then stays in memory.

**Cost.** The next start reads the batch file.

**Test.** `TestAStoreOpensThoughItsIndexFilesDoNotFit`, `TestAFullDiskLeavesTheIndexInMemory`.
