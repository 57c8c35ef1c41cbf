# A removal counted on a validator whose disk was full

**Found by** a reviewer, a model, who played a directed simulation at the default pace.

**How it showed.** One validator of four had a full disk, and another was removed within 15 s of that. The new quorum needed the first, and the chain halted.

**Cause.** A registration waits unless the coming set has a live quorum. But peers could only infer that a validator had stopped storing batches, once it trailed by 8 s of them. The node itself knew at once, and told only the anchor.

**Fix.** A status says `failing` while the node's disk is full or its work has hung for 5 s, by the same measures as its poll. Such a key counts in no coming quorum, its own view included. A registration that is due still enters.

**Cost.** One optional field. A liar that sets it can put a registration off no further than by falling silent.

**Test.** `TestARemovalWaitsForAValidatorWhoseDiskHasJustFilled`.
