# A payroll that outlasted its seal paid fees beyond its preview

**Found by.** A tester, which was a model.

**How it showed.** With `--order-table 16384` and just the previewed balance, a payroll of 100,000 rows lost its last row.

**Cause.** Each renewal of a seal was a void, and cost a fee. No preview can know how many a run will need.

**Fix.** A renewal is [a memo](../memos.md), which is free. The preview also counts the new round that a retried row needs if its seal runs out. TypeScript had never counted that round, even when it was certain.

**Cost.** A renewal waits for the ration of overdrafts, and is a dropped payment in history. A run whose balance lacks only the two fees of a round that it may not need still begins.

**Test.** `TestASealThatRunsOutCostsNothingBeyondThePreview`, whose three cases failed first. `TestWhatASealCosts` and `TestASealThatTheLedgerHasForgottenIsRenewed` now want the lower cost.
