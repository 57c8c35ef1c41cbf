# A damaged block costs a node its older history, or a lone node its service

**Found by** a tester, a model, after [starts began to pass over such damage](damaged-block-or-entry-stops-a-start.md). Before that the node refused to start, and lost all its data.

**How it shows.** If the block is older than the node's snapshot, every earlier block gets 410, though its peers have the header. If it is newer and no peer has it, the node votes but never serves. Damage to the end of its copy of the anchor's log does that too, until one more restart.

**Cause.** History starts after the newest hole, and only holes above the published block are fetched, and only from peers.

**Fix.** None was tried. An old header could be checked by its child, and saved for the next start. A lone node could take the header from the anchor's proof, where one ends at that block.

**Tests.** The script `seams/bad-block-is-never-fetched`, and `TestOpenALoneValidatorNeverServesAgainAfterADamagedBlock`.
