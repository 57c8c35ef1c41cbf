# After a stalled sync, a cursor passed over final deposits

**Found by** a tester, a model, on real processes.

**How it showed.** One sync of a follower's index took 25 s, and the node pruned meanwhile. Its pages then passed some 30 deposits with no 410.

**Cause.** A batch that was deleted before history had read it was left out of the index, and so passed for one with nothing in it.

**Fix.** While an announcement waits, nothing past history's own final block is pruned. Should a batch be gone all the same, as when a deletion was already under way, every answer starts after its block.

**Cost.** A stalled index keeps more batches on disk.

**Test.** `TestWhatHistoryHasYetToReadIsKeptFromPruning`, and `TestNoAnswerCoversABatchThatWasDeletedUnread`, which fails with the second half taken out.

**What would not do.** Moving history's base up at such a batch would call its block final before the announcement, and streams would miss that event.
