# While a handover waited, nodes that heard no validator never said `cut_off`

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Joiners that were to take over, and a follower, lost their links to the present set and the anchor. Over 20 s later they still took payments and gave stale balances, unmarked.

**Cause.** A node in touch with a quorum of the coming set is spared, since the present one may be dead, and payments held there then commit right after the reset. It could not tell that from a partition.

**Fix.** It is spared only while the anchor answers, and shows no block that the node lacks. The first fix ended the exception at the registration's deadline, which with 10-minute epochs mended nothing that the tester saw.

A related lead is no bug. With the relay off and a view of the anchor that is 4 s late, a node answers from the old fork for those 4 s, and says `committed`, which a reset may undo. It can't know of a reset that it has not been shown.

**Cost.** During such a handover a cut takes up to 7 s to notice, which is one long poll of the anchor, and not 3 s.

**Still open.** With proofs held as well, the anchor shows no new block, so a partition still looks like a dead set. A run of a tester's load with random faults had such a node stand 14 blocks behind for 7 s, unmarked. No node can tell the two cases apart. Next: drop the exception, or keep taking posts and mark only the reads. The first makes a dead set's successors refuse payments until the reset, which `TestConnectedNodesAreNeverCutOff` forbids. Neither was tried.

**Test.** `TestTheComingSetStandsInOnlyWhileTheAnchorShowsAHalt`.
