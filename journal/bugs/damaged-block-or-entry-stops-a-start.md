# One bad byte among a node's blocks, or in its copy of the anchor's log, cost it all its data

**Found by** a model that looked for the twins of [the damaged batch](damaged-batch-stops-a-start.md).

**How it showed.** The node refused every start until its `data/` was emptied.

**Cause.** Both logs refused to open past a damaged record.

**Fix.** They pass over it, and delete nothing. Their readers already cope with gaps. Blocks beyond a gap above the checkpoint are fetched again, and the signing record shows whether a lost certificate matters. The copy keeps its last unbroken run of entries if a summary leads into that, and otherwise fetches the log again.

**Cost.** A node that has lost a certificate may sit out as after an old disk.

**Test.** `TestAStartGoesOnPastADamagedRecordOfAnyLog`, which failed first for both logs. It also passed 100 seeds for each.
