# A restored anchor could roll back final blocks

**Found by** a review by a model, from reading. A test of the anchor's server then showed it.

**How it showed.** The anchor lost its disk when only one validator had read its newest proofs, and that one was down. It signed on from an older checkpoint, where the next reset would have built.

**Cause.** A block was final once one disk had its entry. And a roll call ended with just over a third of the stake, or with a quorum of any set that might come.

**Fix.** One rule, of two quorums that meet.

- The anchor first signs a *notice* of a good proof's last block. It logs the proof only once a quorum of the required set has that notice on disk. Nodes, wallets and archives still take a logged proof as final, so none of their formats changed.
- A roll call needs a quorum of that same set. A validator with a later notice counts only once it has handed that back. The anchor logs that block before it ends an epoch or posts a renewal, and so also waits for a quorum of the set that the block brings.

The same rule ends two smaller faults. An anchor that has started always has a quorum behind it, so a given-up history can't stop it. And `copied` was counted in the checkpoint's set, by the most that each validator had ever said, while a roll call could go by another set or by a third. It is now counted in the roll call's set, by each validator's last word.

**What lost.**

- *Letting nodes hold `final` back until a quorum has the entry.* A wallet believes the entry, from any node, so one liar would defeat it.
- *No notice, and no reset after a start until all that validators have precommitted is anchored.* It costs nothing while the anchor runs. But a block that may have been anchored can't be told from one that never will be, so a restart while proofs are held would stop resets for good.
- *A lenient roll call when the files are not copies.* A snapshot of the disk passes that test.

**Cost.** Finality takes one more poll and one more sync at a quorum. It stops while a third of the stake can't reach the anchor, even if peers relay the log; a set that vanishes right after a hand-over now costs a reset. An anchor that restarts while a third of the stake is gone for good needs `--alone`, which before took two-thirds. The simulator's anchor never loses its disk.

That left [a set that a reset replaced](restore-goes-by-a-replaced-set.md), and [entries that only absent nodes hold](lost-entries-strand-their-holder.md).

**Tests.** `TestARestoredAnchorKeepsAFinalBlockThatNoAnsweringValidatorHasRead`, `TestNoBlockIsFinalUntilAQuorumHasItsNotice`, `TestAProofThatNoQuorumNotesMissesItsDeadline`, `TestARollCallAlsoWaitsForTheSetThatANoticeBrings`, `TestAnAnchorSignsAloneOnlyUntilAQuorumIsBack`, `TestANodeHandsBackTheNoticeOfAFinalBlockThatItNeverRead`, `TestARegistrationIsCopiedOnceAQuorumHasItOnDisk`. `TestTheRollCallWaitsForAQuorum` replaces the test in which half the stake was enough.
