# A payroll that had begun was not compared with other devices' payrolls

**Found by.** A tester, a model, on real processes.

**How it showed.** An office's run was lost, a laptop paid a renamed copy, and the office's repeat paid every row again.

**Cause.** [The comparison](second-device-repays-an-invoice.md) was made only for a new payroll, so that an answered doubt would not come back.

**Fix.** The book notes the newest like payment that a run has answered for, and any later one is a doubt.

**Cost.** A resume with no book needs the first run's `--repeated pay` too.

**Test.** `TestAPayrollIsComparedWithWhatOtherDevicesHavePaid`.
