# One bad bit in `archive/contents` stopped the node for good

**Found by** a review, by a model, of the archive's mending.

**How it showed.** The node refused to start, and the only way on was to move the whole archive away.

**Cause.** That file names the spans and the label of every checksum. No source has it, and it was kept once.

**Fix.** It is saved twice. A start goes by the spare if the first is damaged or missing, and the next save mends both. A first draft rewrote the bad copy at the start, which would have stopped a node on a full disk.

**Cost.** One more small synced file for each step, about every 2 s. After a power cut between the two writes the spare is one step behind, which readers had not been shown.

**Test.** `TestEitherCopyOfTheContentsMendsTheOther`.
