# While a handover waited, nodes that heard no validator never said `cut_off`

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Joiners that were to take over, and a follower, lost their links to the present set and the anchor. Over 20 s later they still took payments and gave stale balances, unmarked.

**Cause.** A node in touch with a quorum of the coming set is spared, since the present one may be dead, and payments held there then commit right after the reset. It could not tell that from a partition.

**Fix.** The exception is gone, since no node can tell the two cases apart. Two fixes tried to keep it. The first ended the exception at the registration's deadline, which with 10-minute epochs mended nothing that the tester saw. The second kept it while the anchor answered and showed no block that the node lacked. But an anchor that holds its proofs shows none, and a tester's load with random faults had such a node stand 14 blocks behind for 7 s, unmarked.

A related lead is no bug. With the relay off and a view of the anchor that is 4 s late, a node answers from the old fork for those 4 s, and says `committed`, which a reset may undo. It can't know of a reset that it has not been shown.

**Cost.** The successors of a dead set refuse payments until the reset, when none could commit anyway. They take them within a second after it.

**Tests.** `TestANodeThatHearsOnlyTheComingSetIsCutOffUntilThatSetTakesOver`. `TestFollowersThatReplaceADeadSetAreCutOffOnlyUntilTheReset` replaces the case of `TestConnectedNodesAreNeverCutOff` that demanded the exception.
