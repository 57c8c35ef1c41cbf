# `pending --wait` silently cancels a corrected payroll in NFD, by a leftover of a cancel that `--cancelled pay` has since undone

**Found by.** A tester, which was a model, on real processes.

**How it showed.** [Its script](../../internal/lab/openbug/testdata/payers/stale-stop-cancels-revived-payroll/README.md) has the steps.

**Cause.** A run looked for an unfinished cancel under only one spelling.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "the rest of a cancel", which failed first.
