# A fallback larger than the new set's room halted the chain

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Two of four validators stopped on a failed write while building a batch. The others stayed full, with nearly all their blocks final.

**Cause.** Nothing was pruned while payments were owed. A full proposer still built batches, and the disk was measured only four times a second, while a fallback's blocks wait for no interval.

**Fix.** Pruning [goes on](orphans-keep-all-later-history.md). A full proposer leaves the tip alone, and each stored batch counts against the last measure.

With those, the tester's script passed once and then failed three times. All the batches were in one file, which only a further batch could end. A log's files now hold at most a sixty-fourth of the disk.

**Cost.** Such a fallback goes at the pace of proofs and pruning.

**Test.** `TestAFallbackMayBeLargerThanTheNewSetsDisks`, `TestBatchesCountAgainstTheLastMeasure`, `TestASmallDiskThatIsFullOfFinalBatchesIsPrunedWithNoFurtherBatch`.
