# A node fetched a snapshot that could not fit, and exited again and again

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With 8 MiB free and a snapshot of 9.6 MB, each start ended in "no space left on device".

**Cause.** A full disk made any snapshot worth fetching, and nothing checked for room.

**Fix.** One is fetched and installed only with room for it.

**Cost.** None.

**Test.** `TestNoSnapshotIsFetchedThatWouldNotFit`.

The first fix kept a sixteenth of the margin as well. `TestAProverOutageFillsNoDiskAndNeedsNoOperator` then failed: the node waited, and certificates filled the rest of its disk, where the jump would have freed it.
