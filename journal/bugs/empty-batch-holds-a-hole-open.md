# An empty batch let liars hold back the payments behind a hole

**Found by** `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt`, once a change to the draw had reshuffled its seeds.

**How it showed.** Joiners had the batches that were committed on a stranded loan, and liars offered the 16 before those and served none. After 30 s the joiners had still read none of their own.

**Cause.** After 16 s, a batch on disk passed a parent that was not at hand. An empty batch always is, since it needs no body, so one at the top of the hole hid it. The liars' offer was then tried two batches at a time, for 16 s each. By arithmetic, 800 would outlast the payments.

**Fix.** A batch on disk passes any parent that is not on disk.

**Cost.** None.

**Test.** `TestStoredBatchesPassAHoleThatEndsInAnEmptyBatch`.
