# A node that lost its only file of batches could give up its history

**Found by** a tester, a model.

**How it showed.** In 3 of 11 restarts it skipped to a peer's snapshot, and never fetched the older blocks.

**Cause.** Only damage that the store had reported made a skip count as a hole, and the store notices a missing file only by its neighbours.

**Fix.** A missing batch between the saved floor and the snapshot counts as damage too.

**Cost.** None.

**Test.** `TestANodeThatSkipsToASnapshotFetchesTheHistoryThatItHadLost`.
