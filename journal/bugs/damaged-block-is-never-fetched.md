# A damaged block costs a node its older history, or a lone node its service

**Found by** a tester, a model, after [starts began to pass over such damage](damaged-block-or-entry-stops-a-start.md). Before that the node refused to start, and lost all its data.

**How it showed.** If the block is older than the node's snapshot, every earlier block gets 410, though its peers have the header. If it is newer and no peer has it, the node votes but never serves. Damage to the end of its copy of the anchor's log does that too, until one more restart.

**Cause.** History starts after the newest hole, and only holes above the published block are fetched, and only from peers.

**Fix.** Blocks and the anchor's log are [kept twice, and holes below the snapshot are fetched](../damaged-files.md). A start waits for the anchor if its blocks reach past its copy of the log. A validator that is a quorum by itself takes its ledger to the checkpoint by its own batches, if both copies have lost a block.

**Cost.** Twice the room for `data/chain/`, and a start afresh once a hole is filled.

**Tests.** `TestALoneValidatorServesAgainAfterADamagedBlock`, `TestALoneValidatorLosesNothingWithAnyOneFile` and `TestANodeFetchesWhatAnyOfItsFilesHasLost`, which all failed first.
