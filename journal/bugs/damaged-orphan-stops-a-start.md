# A damaged discarded batch, with a deleted index, stops every start

**Found by** a tester, a model that had not written the code, as a lead. Settled by reading, with no change.

Any stored batch that fails its check stops the node, with or without an index, since it would otherwise claim to hold what a carry could not get from it. The error names the remedy, which is to empty `data/`. The index only makes the node read that batch sooner.
