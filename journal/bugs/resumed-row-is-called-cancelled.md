# A resumed row was called cancelled, if its own void had ended it

**Found by** a tester, a model, on real processes.

**How it showed.** One device went on with `--cancelled pay`. Another called the row cancelled, and it then paid.

**Cause.** Such a row goes on in the same round, so nothing in the ledger showed the resume.

**Fix.** A run first waits for a note, which is a memo that is later than the void. While the sheet's seal lasts, both wallets refuse to call the row cancelled. Renewing the seal would need no new record, but ordinary runs do that too, and would then be refused.

**Cost.** One wait for finality, and no fee. The book's rows have a new field, `undone`.

**Test.** `TestASkipSeesThatARowsCancelWasUndone` and `seesAResumedRow`, which failed first.

**What that missed.** A second tester, a model, showed two more. A run with another sheet called a row cancelled that paid before its stop, so both wallets now look at cancelled rows again. The note also refused later sheets, so it now counts only for the round that was sealed before it. `TestASkipWithAnotherSheet` and its two TypeScript twins failed first. The note still names no row. So while a sheet with a resumed row is sealed, a skip of its other cancelled rows is refused too.

A payroll that had changed again since its resume was missed too, since only the round before was looked at. A resume now leaves the note after a stop as well, at the cost of one more wait. That case and `seesAResumedPayrollThatHasChanged` failed first.
