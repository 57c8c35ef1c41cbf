# A committed row was paid again as changed

**Found by.** A tester, a model, on real processes.

**How it showed.** While finality was late, a second device paid 4,000 beside a committed 5,000.

**Cause.** The plan went by the anchored table alone, and never looked again.

**Fix.** [The sheet is sealed](../sealed-payrolls.md) in the ledger before any row is signed.

**Cost.** One fee and one wait for finality for each payroll, and two for each change.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, `TestModelOfChangingSheets`, and `TestAPayrollPaysOneSheet` in TypeScript.
