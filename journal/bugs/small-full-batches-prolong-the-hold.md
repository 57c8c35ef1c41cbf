# Full batches with few fees prolonged the hold for ever

**Found by** a model, by reading the rules of the hold.

**How it showed.** In a test of the fallback with batches of four, one full batch a second held all other payments back for the whole two minutes.

**Cause.** A full batch that paid cost no time, however small. It had to cost little, since an honest holder can supply no more on such a chain.

**The fix that was undone.** With a `max_batch` under 20,000, such a batch takes its unearned time from the allowance, but no more than one `block_interval`. An honest old set needed that long to make it, so we thought that its allowance would last. [It did not](lowered-max-batch-ends-the-hold.md). The patch is in `alternatives/small-batches-on-credit.patch`.

**A second cause.** The test still failed after that. Lost time stopped counting at the hold's limit, and the 50 µs that one payment earned then brought the hold back. So on any chain, one fee in each full batch of failing payments held all others back. Earnings now go against the batch's own time first. That fix stays.

**Later.** [The replay](../replay.md) lets a batch hold 20,000 payments however small `max_batch` is, so each one that pays earns the same time on any chain.

**Tests.** `TestAHolderThatKeepsUpNeedsNoAllowanceHoweverSmallMaxBatchIs`, `TestPausesLastNoLongerThanTheAllowanceAndWhatHasPaid`.
