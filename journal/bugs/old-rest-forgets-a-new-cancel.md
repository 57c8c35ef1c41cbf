# `migrate --rest` listed a cancelled row as unpaid

**Found by** a tester, a model.

**How it showed.** After a cancel of `june/rest`, it advised paying the same row as `june/rest/rest`.

**Cause.** It took a cancelled name for a paid one, and went on to the next.

**Fix.** A cancel anywhere in the line covers every row that is still owed.

**Cost.** Such rows need a sheet and a name of their own.

**Test.** `TestTheRestOfAnOldPayrollLeavesOutWhatThisReleaseHasPaid`.
