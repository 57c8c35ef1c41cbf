# After its own payroll, a TypeScript wallet refused undated orders

**Found by.** A tester, a model, on real processes.

**How it showed.** Once the ledger and the nodes had forgotten the payroll, a new order threw `NeedsArchive`.

**Cause.** The register was never told of the payroll's payments.

**Fix.** A finished run moves the register past them by their count, or else by the table.

**Cost.** A run that is never finished still leaves a gap, and so do over 1,000 dated orders in a row.

**Test.** `TestAPayrollAfterOthers`.
