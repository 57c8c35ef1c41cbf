# Two TypeScript runs paid both versions of a row

**Found by.** A tester, a model, on real processes.

**How it showed.** Two tabs ran one payroll at once, with a wage of 1,200 and of 1,250. The payee got 2,450.

**Cause.** Each read the store's list of sent rows some calls before it wrote its own.

**Fix.** [The sheet is sealed](../sealed-payrolls.md) in the ledger before any row is signed. That list is gone.

**Cost.** One fee and one wait for finality for each payroll, and two for each change.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, `TestModelOfChangingSheets`, and `TestAPayrollPaysOneSheet` in TypeScript.
