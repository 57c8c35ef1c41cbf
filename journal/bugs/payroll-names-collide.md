# Payrolls with the same 20 bits touched each other

**Found by.** A tester, a model, on real processes.

**How it showed.** A new payroll was told that the ledger had paid rows under its name. A stop of one also cancelled the other's rows.

**Cause.** Every record in a series was taken for the payroll's own.

**Fix.** A paid record counts only if its proven terms give its key under this name. A stop is a cancel only if its reference is this payroll's. After another's stop, the run seals its next round and goes on.

**Cost.** Two payrolls still can't be told apart by records whose payments are pruned and not in the book. The wallet then refuses, and pays nothing twice.

**Test.** `TestPayrollsThatShareTheirSeriesKeepTheirOwnRows`, `TestAStopDoesNotCancelAPayrollThatSharesItsSeries`, and `TestAPayrollPaysOneSheet` in TypeScript.
