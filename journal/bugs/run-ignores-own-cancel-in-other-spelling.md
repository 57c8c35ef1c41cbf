# A run pays the rows that its own book is cancelling, if another device began the payroll in NFD

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/run-ignores-own-cancel-in-other-spelling`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The run moved to another spelling, and left its cancel behind.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "under way", which failed first.
