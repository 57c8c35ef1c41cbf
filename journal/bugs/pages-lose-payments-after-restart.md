# After a restart, a node that had pruned left final payments out of its pages

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** It answered 200 with no payments, from block 1, and 410 for nonces that it covered. A skip to a snapshot and then a restart did the same.

**Cause.** Pruning drops index runs at once, but batch files only whole. A start announces all that is on disk, so the oldest batches were indexed again, into the newest run. Pages and the search for a nonce assume that runs follow the chain.

**Fix.** History checks that order as each block is announced. If a start has brought batches from before an indexed one, history starts after them, where it did before, and they keep their receipts. That also mends an index that is already out of order, with no rebuild. If an orphan was indexed before its parent, it is indexed again.

**Cost.** None in format. A start still indexes those few old batches.

**Test.** `TestHistoryIsWholeWhereverAStartFindsItsOldestBlock`, which draws pruning, skips and restarts, and `TestAnOrphanThatWasIndexedBeforeItsParentIsIndexedAgain`.

A saved floor was the first plan. It needs a write just when a full disk is being pruned, and the check of order would be needed anyway, for old indexes and for orphans. The check alone finds the same floor. The start may still fall across a restart, over blocks that are whole.

**Mixed faults.** `TestHistoryIsWholeThroughMixedFaults` pauses, stops, kills and empties nodes that prune, across two resets and under load, and holds every page, nonce and receipt that they cover against the final chain. It draws no full disk. On `bc27dc4` two of its three seeds found a wrong answer. Two earlier forms found none there: one only killed nodes, and one had them retain nothing.

**At the default retention.** One validator with 2 GiB of history took over 17 million payments, pruned, and was then stopped, killed and stopped again under load. Each time its pages, in both orders, had every one of the 522 to 566 deposits that they covered. That was one run.
