# After a waiver, a changed payroll's cancel did not bind

**Found by.** A tester, a model, on real processes.

**How it showed.** A second device waived and cancelled. The first device's next run paid every row. Seals had brought this about.

**Cause.** [A change of sheet](../sealed-payrolls.md) moves the rows to a later round. A book that has waived that change takes round 0 for the open one. Others ignored that round's second stop.

**Fix.** A run takes a new stop of an ended round for a cancel that has not finished, and pays nothing without `--cancelled pay`.

**Cost.** Rows that are on their way leave no record, so that case needed [another fix](waived-book-misses-rows-on-their-way.md).

**Test.** `TestABookThatHasWaivedAPayrollsEarlyRounds`.
