# `PayMany` paid equal rows that the command refuses

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** One wage that was listed twice paid twice.

**Cause.** Only the command looked at `Preview.Duplicates`.

**Fix.** `Preview.Err` returns `ErrDuplicates`, unless `Payroll.PayDuplicates` is set.

**Cost.** A program that means to pay equal rows must say so.

**Test.** `TestAPayrollIsCheckedBeforeAnythingIsSent`.

**Since the rewrite for orders,** its tests are gone. `TestADoubtfulPayrollIsRefused` has its story.
