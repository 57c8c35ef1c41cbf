# A payroll that is given in NFD pays beside the last release's rows in NFC, which are on their way

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/nfd-misses-old-nfc`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The run signed in NFD, and never stopped the plain name.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "plain row", which failed first.
