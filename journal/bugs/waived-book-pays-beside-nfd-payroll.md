# After a waiver, an unpaid row pays twice: once under its payroll's name in NFD, and once in NFC

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/waived-book-pays-beside-nfd-payroll`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The waiver hid which spelling had begun.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "row is its own", which failed first.
