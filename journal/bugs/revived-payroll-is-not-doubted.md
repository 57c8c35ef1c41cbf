# A revived payroll was not doubted

**Found by.** A tester, a model, on real processes.

**How it showed.** Two cancelled copies of a sheet were both resumed from one book, and each payee was paid twice.

**Cause.** A recorded row is compared only with later orders, and a reopened row kept its old number.

**Fix.** A reopened row is compared with all orders, and gets a new number.

**Cost.** A doubt that was answered comes up again when rows are reopened.

**Test.** `TestARevivedPayrollIsDoubtedAnew`.
