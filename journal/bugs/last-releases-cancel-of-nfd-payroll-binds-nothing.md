# The last release's cancel of a payroll in NFD bound no upgraded device

**Found by.** A tester, which was a model, on real processes, in the first version of [one name](../one-name-for-a-payroll.md).

**How it showed.** The cancel exited 0, and the next plain run paid every row.

**Cause.** Any stop of a former name after the seal passed for the run's own.

**Fix.** A second such stop is a cancel, in both wallets.

**Cost.** Rows that are already on their way can still pay, since that release can't stop their series.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "makes later", which failed first. TypeScript has no test of its own.
