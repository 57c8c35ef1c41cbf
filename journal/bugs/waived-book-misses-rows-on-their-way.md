# After a waiver, two books paid one payroll in two rounds

**Found by.** The fixer of [the case before it](waived-book-pays-in-dead-round.md), a model. Writing its tests showed four more cases.

**How it showed.** One device had rows on their way, and a book with a waiver paid them too, or cancelled them in vain. It also went the other way round, and `--corrected` paid again what the waived book had paid.

**Cause.** A book signed rows on the strength of a seal that the ledger had long forgotten, so nothing showed its round to a book that had waived the past.

**Fix.** [Rows are signed from their seal's second](../seals-that-run-out.md), so a seal is on record for as long as its rows can pay. Each book looks for seals in rounds other than its own.

**Cost.** One more fee and wait, for a payroll that is finished over 19 minutes after its seal.

**Test.** `TestAWaivedBookFindsRowsOnTheirWayInAnotherRound`, `TestAWaivedBooksRowsInAnEndedRound`, `TestASealThatTheLedgerHasForgottenIsRenewed`.
