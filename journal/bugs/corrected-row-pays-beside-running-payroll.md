# A row that was corrected while its payroll ran paid twice

**Found by.** A tester, a model, on real processes.

**How it showed.** Two runs from one book both exited 0, and the last row paid both amounts.

**Cause.** The second run withdrew a row that was not yet signed, and the first still had it in memory.

**Fix.** [The sheet is sealed](../sealed-payrolls.md) in the ledger before any row is signed.

**Cost.** One fee and one wait for finality for each payroll, and two for each change.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, `TestModelOfChangingSheets`, and `TestAPayrollPaysOneSheet` in TypeScript.
