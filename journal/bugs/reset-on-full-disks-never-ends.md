# A reset that found a third of the stake out of room never ended

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Proofs were held until two disks of four were full, and a deadline passed. The carry was anchored, but those nodes deleted nothing, and no payment committed again.

**Cause.** A node pruned nothing until a fresh batch was anchored, and a full node stores none. Behind that was a second cycle: history was pruned only up to the block before a snapshot's, and the carry's one block held everything.

**Fix.** A node that is short of room keeps only the history from its lowest orphan that is off the chain. A full one also prunes the snapshot's own block. The block log and the anchor's log stay whole meanwhile, since a restart needs the orphans' certificates.

**Cost.** Such a node has no receipts for the carried payments, as with any history that it sheds. A node with room prunes nothing, as before.

**Test.** `TestNodesThatAResetFindsFullMakeRoom`, with two of four.
