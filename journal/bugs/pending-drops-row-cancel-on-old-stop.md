# `pending` closed a row's unfinished cancel on a stop that was undone

**Found by** a tester, a model, on real processes.

**How it showed.** `pending --wait` then had nothing to finish, and another device paid the row.

**Cause.** Only the cancel itself demanded a record beyond the checkpoint. Any other look took the old stop for its end.

**Fix.** A refresh or a run leaves a single row's cancel open. TypeScript cancels no rows.

**Cost.** If such a void entered unseen, `pending --wait` spends another fee.

**Test.** `TestARowsUnfinishedCancelRestsOnNoEarlierStop`. Its refresh was seen to fail first, and its run passed already.
