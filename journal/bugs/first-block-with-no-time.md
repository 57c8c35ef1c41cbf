# A first block with no time passed for old enough

**Found by.** A tester, which was a model, by reading.

**How it showed.** Behind a proxy that took the time out, a statement blamed the node for a payment that it had pruned.

**Cause.** A node knows no time between a skip and its next batch, and 0 is before any period.

**Fix.** Clients go by the next block that has a time.

**Cost.** None.

**Test.** `TestWhatNodesLeaveOutOfTheirLists`, whose new case failed first.
