# An I/O error ended a node that was saving a fetched snapshot over its old files

**Found by** a tester, a model, by reading. A test bore it out.

**How it showed.** On a small disk, `Restore` returned the error, which ends the process.

**Cause.** The old state had lost its batches, so the node could not go back to it.

**Fix.** The node installs the fetched state, counts its files as damaged, and mends them from memory.

**Cost.** A restart before the mend fetches again.

**Test.** `TestAFetchedStateIsKeptIfItsSaveFailsOnceTheOldFilesAreGone`.
