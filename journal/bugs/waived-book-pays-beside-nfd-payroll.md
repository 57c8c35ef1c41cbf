# After a waiver, an unpaid row pays twice: once under its payroll's name in NFD, and once in NFC

**Found by.** A tester, which was a model, on real processes.

**How it showed.** [Its script](../../internal/lab/openbug/testdata/payers/waived-book-pays-beside-nfd-payroll/README.md) has the steps.

**Cause.** The waiver hid which spelling had begun.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "row is its own", which failed first.
