# A look at an overdrawn row threw its unfinished cancel away

**Found by.** A tester, a model, on real processes.

**How it showed.** `wallet pending` closed the row, and the next run paid it.

**Cause.** An overdraft ends a single order's cancel, but any run tries a row again.

**Fix.** The row stays `cancelling`, in its next attempt.

**Cost.** None.

**Test.** `TestARowsUnfinishedCancelOutlastsItsOverdraft`.
