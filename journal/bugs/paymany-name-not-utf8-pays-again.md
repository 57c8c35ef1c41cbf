# A payroll whose name was not UTF-8 paid again at every run

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** Three runs of `PayMany` under a Latin-1 name paid one wage three times.

**Cause.** The book's JSON turned each bad byte into U+FFFD, so the next process found no rows under the name.

**Fix.** `checkPayroll` refuses such a name or source.

**Cost.** Such a program must convert its names.

**Test.** `TestAPayrollIsCheckedBeforeAnythingIsSent`.

**Since the rewrite for orders,** its tests are gone. `TestADoubtfulPayrollIsRefused` has its story.
