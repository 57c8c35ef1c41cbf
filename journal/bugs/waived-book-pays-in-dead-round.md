# After a waiver, a changed payroll was paid again

**Found by.** A tester, a model, on real processes.

**How it showed.** A second device waived, the first paid the payroll, and the second then paid it too. Seals had brought this about.

**Cause.** [A change of sheet](../sealed-payrolls.md) moves the rows to a later round. A book that has waived that change takes round 0 for the open one.

**Fix.** A book with a waiver looks 16 rounds ahead, and refuses to pay or cancel a payroll that has records in a round which it has not seen begin.

**Cost.** Rows that are on their way leave no record, so that case needed [another fix](waived-book-misses-rows-on-their-way.md).

**Test.** `TestABookThatHasWaivedAPayrollsEarlyRounds`.
