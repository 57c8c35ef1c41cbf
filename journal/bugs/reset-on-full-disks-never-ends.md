# A reset that found a third of the stake out of room never ended

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Proofs were held until two disks of four were full, and a deadline passed. The carry was anchored, but those nodes deleted nothing, and no payment committed again.

**Cause.** A node pruned nothing until a fresh batch was anchored, and a full node stores none. Behind that was a second cycle: history was pruned only up to the block before a snapshot's, and the carry's one block held everything.

**Fix.** Pruning [goes on around orphans](orphans-keep-all-later-history.md). A full node also prunes the snapshot's own block.

**Cost.** Such a node has no receipts for the carried payments, as with any history that it sheds.

**Test.** `TestNodesThatAResetFindsFullMakeRoom`, with two of four.
