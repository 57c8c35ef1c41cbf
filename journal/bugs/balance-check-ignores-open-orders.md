# A payroll's balance check left out other open orders

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** With 10,000, an open order of 7,000 and a payroll of 8,000, the run sent the order and paid two rows of eight.

**Cause.** Only the payroll's own open rows were counted as owed.

**Fix.** Every open order and void whose nonce is unused counts, and the preview shows the sum.

**Cost.** None.

**Test.** `TestAPayrollIsCheckedBeforeAnythingIsSent`.

**Since the rewrite for orders,** its tests are gone. `TestADoubtfulPayrollIsRefused` has its story.
