# A row paid after a sheet without it had succeeded

**Found by.** A tester, a model, on real processes.

**How it showed.** A row was on its way, and was taken out. The other rows had paid, so the run succeeded at once, and the row then arrived.

**Cause.** [A sheet was sealed](../sealed-payrolls.md) only if it had rows to pay. The model asks only that all which paid is part of one sheet, which still held.

**Fix.** A sheet is sealed whenever another may hold an open round.

**Cost.** Two fees, also when a finished payroll is repeated with no book and its seal is pruned.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, and `TestAPayrollPaysOneSheet` in TypeScript.
