# A nonce wallet's half-paid payroll in NFD can't be finished once another device has cancelled it

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/nfd-cancel-locks-nonce-payroll`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** Paid rows under another spelling ended every run.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "finishes what the last release began". Only the tester's script has nonce payments, and failed first.
