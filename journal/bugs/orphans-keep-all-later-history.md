# A holder of orphans kept all that it stored after them

**Found by** a model, looking for more of the kind that a tester, a model, had [shown](one-blocked-payment-stops-all-pruning.md).

**How it showed.** In the simulator, one revoked payment waited behind a gap, and its holder's disk filled under plain load. That could last an hour, and every validator is a holder of a batch that it voted for.

**Cause.** The batch log, the block log and the receipt index could each drop only their oldest files. A first fix let a node that was short of room prune up to its lowest orphan, which did nothing for a holder. The index waited until the orphan's payments had expired, even if they were settled.

**Fix.** No carry or fallback holds pruning up, with room or without. It only names the batches to spare.

- A file of batches that outlives a later one is renamed to `.aside`, so a gap among the rest still counts as damage. Copying the orphans forward would have needed room just when there is none.
- The orphans' certificates are saved again before old files of the block log go.
- An index file with nothing left to find is cut down to its head, which links it to its neighbours.

**Cost.** Until the orphans are settled or expire, their whole files stay, with 32 KB or more of each later index file and the node's copy of the anchor's log. A settled orphan goes only once pruning passes its number.

**Test.** `TestAPaymentBehindAGapStopsNoPruning` fails if the log stops at the orphan, or if its batch or its certificate is not spared. Also `TestTheIndexIsPrunedAroundARevertedPayment` and `TestPowerLossWhileAMiddleSegmentIsDropped`.
