# In TypeScript, a sheet with no rows stopped a payroll

**Found by.** A tester, a model, by reading.

**How it showed.** `payMany` with no rows spent two fees, and ended the rows that were on their way.

**Cause.** It counted as a change of sheet, which Go excepts.

**Fix.** It sends nothing.

**Cost.** None.

**Test.** `TestAPayrollAfterOthers`. That harness took any error with the word "paid" for a paid row, which is why the test of colliding names passed without its fix. It no longer does.
