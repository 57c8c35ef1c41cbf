# A cut-off node hid a paid row from a changed sheet

**Found by.** A tester, a model, on real processes.

**How it showed.** A laptop planned from an old table, and paid 4,000 beside a final 5,000.

**Cause.** Any anchored table was taken, however old.

**Fix.** [The sheet is sealed](../sealed-payrolls.md) in the ledger before any row is signed. A plan also needs a proof that counts as many of the key's payments as two nodes call final.

**Cost.** One fee and one wait for finality for each payroll, and two for each change.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`, `TestModelOfChangingSheets`, and `TestAPayrollPaysOneSheet` in TypeScript.
