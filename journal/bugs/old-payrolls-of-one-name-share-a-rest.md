# Old payrolls of one name shared a rest

**Found by** a tester, a model.

**How it showed.** Two weeks' payrolls were both `wages`, with different dates. The first week's rest made the second's row look paid.

**Cause.** The rest's name left the date out.

**Fix.** A dated payroll's rest is `NAME/rest-DATE`. A row that the undated names have paid is doubtful, since the last release advised those for every date.

**Cost.** Such rows must be checked by their payer.

**Test.** `TestTheRestOfAnOldPayrollLeavesOutWhatThisReleaseHasPaid`.
