# After a reset, a node that was out of room never pruned

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One validator of four was full at a reset, and the rest went on. It installed snapshot after snapshot, freed nothing, and stopped on a failed write.

**Cause.** Having skipped the carry, it could learn that its orphans were settled only by reading them. It did that only when level with the head, which a full node never is.

**Fix.** A full node reads them against its newest block, once that is past the carry. It prunes if nothing is owed, and otherwise serves them, which it could not do before. Giving the orphans up for room would have lost payments that only it holds.

**Cost.** None.

**Test.** `TestNodesThatAResetFindsFullMakeRoom`, with one of four, and the second half of `TestAPaymentBehindAGapStopsNoPruning`.
