# A row on its way paid beside its correction

**Found by.** A tester, a model, on real processes.

**How it showed.** An office's row of 5,000 was held up, and a laptop paid it as 4,000. The payee got 9,000.

**Cause.** A changed row is a new order, and only the first book knew of the open one.

**Fix.** [The sheet is sealed](../sealed-payrolls.md) in the ledger before any row is signed.

**Cost.** One fee and one wait for finality for each payroll, and two for each change.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, `TestModelOfChangingSheets`, and `TestAPayrollPaysOneSheet` in TypeScript.
