# A waived book's cancel of a payroll that began in NFD exits 0, and the next plain run pays it

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/waived-cancel-misses-nfd-payroll`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The waiver hid which spelling had begun.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "cancel binds it", which failed first.
