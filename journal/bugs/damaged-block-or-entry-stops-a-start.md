# One bad byte among a node's blocks, or in its copy of the anchor's log, cost it all its data

**Found by** a model that looked for the twins of [the damaged batch](damaged-batch-stops-a-start.md).

**How it showed.** The node refused every start until its `data/` was emptied.

**Cause.** Both logs refused to open past a damaged record.

**Fix.** They pass over it, and delete nothing. Their readers already cope with gaps. Blocks beyond a gap above the checkpoint are fetched again, and the signing record shows whether a lost certificate matters. The copy keeps its last unbroken run of entries if a summary leads into that, and otherwise fetches the log again.

**Our first fix had two faults,** which a tester, a model, showed on real processes. With its copy emptied, a lone validator skipped its own blocks from after a registration, and served nobody (`seams/bad-entry-strands-young-chain`). It now waits for the anchor before it reads its blocks, and `TestALoneValidatorWithADamagedEntryReadsItsOwnBlocks` failed first. And the checkpoint that it then started from was never saved, so a later restart cut its history there (`seams/bad-entry-loses-history-later`). It is saved now. [A plain kill left the same hole](kill-between-a-proof-and-its-block.md).

[More is left.](damaged-block-is-never-fetched.md)

**Cost.** A node that has lost a certificate may sit out as after an old disk.

**Test.** `TestAStartGoesOnPastADamagedRecordOfAnyLog`, which failed first for both logs. It also passed 100 seeds for each.
