# `pending --wait` silently cancels a corrected payroll in NFD, by a leftover of a cancel that `--cancelled pay` has since undone

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/stale-stop-cancels-revived-payroll`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** A run looked for an unfinished cancel under only one spelling.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "the rest of a cancel", which failed first.
