# Another device's cancel of a payroll in NFD sends no stop for it until another stop is final, so a row that comes 20 s later wins

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/nfd-payroll-cancel-waits`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The stops left one after another.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "stops leave together", which failed first.
