# A validator that is restored with its memory signs twice

**Found by** the simulator, and long listed as open.

**How it showed.** A validator voted for a block, and its machine was put back to a snapshot that included its memory. With one liar among four, and the only witness out of reach, it helped to commit a second block at that height.

**Cause.** The record's witness was in the same machine's memory, and went back with it. To the node, that is the same as a pause.

**Fix.** Nothing on one machine can tell the two apart, so [a signer](../signer.md) on another keeps the record. It refuses a node that names an old one. A validator that keeps its key in its node still counts as faulty after such a restore, and the manual sets real ones up with a signer.

**Cost.** A second machine, and a round trip for each vote.

**Tests.** `TestNoSnapshotCommitsASecondBlockBesideASigner` plays the story. `TestAKeyWhoseEveryCopyGoesBackWithAMemoryIsFaulty` shows that it finds the second block with no signer. `TestNoSignatureRestsOnAnOldRecord` restores running processes at every write.
