# TypeScript's `rest` paid a migrated debt again

**Found by** a model that read the code.

**How it showed.** An old order `wages` had paid and was imported. A correction of `wages` returned its row as unpaid. An old payroll whose book came late was missed too.

**Cause.** An imported record has terms and no steps, so it passed for a payroll that had paid nothing.

**Fix.** `rest` refuses every name that an old order or payroll has, as Go does.

**Cost.** None.

**Test.** `TestTheWalletsStories`, in "a correction pays no debt of an earlier release again".
