# `cancel --elsewhere` stopped the wrong payroll

**Found by.** A tester, a model, on real processes.

**How it showed.** The book's dated payroll was stopped, and another device's undated one of the same name paid.

**Cause.** `CancelPayroll` filled a missing date in from the book.

**Fix.** Its date is now exact, and one that differs from the book's is refused. The command looks the book's date up itself, and only if no flag gives one.

**Cost.** A Go program must pass a dated payroll's date.

**Test.** `TestAPayrollsCancelSaysWhatTheLedgerProves`.
