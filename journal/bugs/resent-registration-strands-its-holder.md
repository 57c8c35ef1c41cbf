# Sending a lost registration again stranded its holder

**Found by** a tester, a model, on real processes.

**How it showed.** A node alone held a registration, and missed the restore. The operator sent it again, as the manual says. The node came back, took a block that had it, and never got its waiver. Two such nodes of five made the anchor condemn its true log. A lost reset did the same if the new history missed the same deadline.

**Cause.** A waiver went by how many entries the node's blocks rest on. But blocks name registrations and fork blocks, which two histories can have in common.

**Fix.** The waiver has a hash of the anchor's own, as far as the node's blocks reach. If the node's is the same, it may drop the entries.

The tester's script then showed a second bug. The joiner's `started` entry was lost too, and it never asked for another. A start that finds blocks missing marks the signing record directly, and the loop's copy of that record stayed old, so the node waited for ever for that mark to reach the disk. The copy now follows.

**Cost.** The node fetches those blocks again. The waiver's hash changed.

**Tests.** `TestALostRegistrationThatIsSentAgainStrandsNoNode`, `TestAJoinerWhoseStartWasLostAsksForItAgain`, `TestAWaiverTakesWhatBlocksRestOnOnlyIfTheAnchorHasTheSame`.
