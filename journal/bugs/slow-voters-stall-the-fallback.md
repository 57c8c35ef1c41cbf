# Slow voters stalled the fallback

**Found by** a model, when `scenarios/fallback.toml` failed with its seven nodes and the load on four cores.

**How it showed.** In three runs 1.4, 2.1 and 2.3 of 2.9 million payments had committed when the time was up. With a longer wait, and other work on those cores, none was re-included in the last 45 s before we stopped the run. Only idle blocks committed.

**Cause.** If any owed payment failed in a batch, each voter put all 262,000 that were owed in order, to see whether it had failed ahead of its money. That was over a quarter of the nodes' CPU time, and rounds failed. Proposers then offered smaller batches, which cost as much to judge. An idle block ended each height before a longer round could come.

**Fix.** The voter first orders only as many as the batch holds. If every failed one is among those, the rest can't change the verdict. The scenario then passed on four cores, in one run.

**Cost.** A batch that is out of order takes one more, shorter pass.

**Not changed.** Each block still reads every owed sender's account, so cores that are slow enough could stall it again. The promises assume machines that keep up.

**Test.** `TestASmallBatchWithAFailureIsJudgedWithoutOrderingAllThatIsOwed`.
