# The cancel of a payroll that had paid exited 0

**Found by.** A tester, a model, on real processes.

**How it showed.** A second device was told `"paid": 0` for a payroll whose rows were all final.

**Cause.** The cancel returned only its own book's rows.

**Fix.** It also returns each row that the ledger has paid under the name. One whose payment is pruned is `unverified`, and counts as paid.

**Cost.** None.

**Test.** `TestAPayrollsCancelSaysWhatTheLedgerProves`.
