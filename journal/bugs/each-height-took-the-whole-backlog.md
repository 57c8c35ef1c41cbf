# Each height's first batch took the whole backlog

**Found by** a tester, a model, in the simulator and on starved processes, after [the card day](../the-card-day.md) had shown it.

**How it showed.** After a rush, batches swung between too large for their round and tiny, so the backlog hardly fell.

**Cause.** Only the failed rounds of its own height limited a batch.

**Fix.** [One limit](../a-batchs-limit.md) follows the speeds that the proposer and a quorum have measured.

**Cost.** A status has one more number. After three failed rounds the limit on what a proposer spells out binds its runs too.

**Test.** `TestBatchesFitTheQuorumThatALostSiteLeaves`, `TestABatchFitsThisNodeAndAQuorumWhateverTheOthersSay` and `TestSpeedCountsOnlyTheTimeThatASmallerBatchWouldSave`.
