# A payroll that an earlier release had paid was called unpaid, or cancelled with no row paid

**Found by.** A tester, which was a model, by reading. It was never released.

**How it showed.** After a migration, `wallet show june` said "not paid so far". After `wallet cancel june --no-record`, or a library's cancel of that ID, the payroll's own sheet was told "No row has paid. To pay them after all, give the payroll a new --name". Following that advice pays every row again.

**Cause.** An old payroll's record lies under its series' key. A lookup by ID did not read that key, and a payroll read it only if its name had no record, which a cancel gives it.

**Fix.** In both libraries, a lookup with no terms reads the series' keys too, and an old series counts unless rows have begun under the name.

**Test.** "once it is imported" in `TestWhatAnEarlierReleaseDidHolds`, and TypeScript's `TestNoDebtOfTheLastReleasePaysAgain`, which both failed first.
