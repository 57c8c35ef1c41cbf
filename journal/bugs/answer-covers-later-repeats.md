# An answer at the terminal covered repeats that it had not shown

**Found by.** A tester, which was a model, by reading.

**How it showed.** On the toy chain, a copy of the payroll was paid while the question waited, and the payroll then paid too.

**Cause.** The answer became `--repeated pay` or `--held pay`.

**Fix.** `Payroll.Shown` limits it to what its preview had, so the command asks again.

**Cost.** None.

**Test.** `TestAnAnswerCoversOnlyTheRepeatsThatItsPreviewShowed`, which failed first. Holds have no test of their own.
