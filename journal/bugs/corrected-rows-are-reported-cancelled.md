# Rows that a correction had paid were called cancelled

**Found by** a tester, a model.

**How it showed.** After a correction, a repeat of the first command called 1,500 paid rows `cancelled`.

**Cause.** The outcome went by the first name's record alone.

**Fix.** A cancelled payroll's outcome counts what its corrections have paid, and names them. Its other rows are `open` while a correction may still pay. A correction's report now has the whole sheet, where it used to overwrite the earlier rows.

**Cost.** Such a repeat reads the corrections' transactions, so it may need an archive.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant`, and TypeScript's `TestTheWalletsStories`.
