# Entries that a restore lost stranded their holder

**Found by** a model, from reading. A tester, a model, showed it on real processes.

**How it showed.** One node had read the newest entries, and was down during a restore. It then warned `anchor_fault` until its `data/` was emptied. If they held a reset, it sat out until the next one, or signed for the lower fork if its `signer/` was emptied too.

**Cause.** A node's log could only grow, and the anchor never learned of the fork that it had lost.

**Fix.** An anchor that has a quorum behind it answers such a node with a signed *waiver*. That names the node's log and checkpoint, and the entry which took the place of the first lost one. The node saves that entry with one write, and restarts. Saving the true entry, and not just cutting the log, keeps a peer from relaying the lost ones again.

The node shows the entry that opened its fork. If the anchor lacks that reset, it posts renewals until its fork is higher, and until then the node refuses the waiver. So promise 1 no longer rests on the signing record alone. The entry bears the anchor's signature and [the fork block's hash](second-historys-joiner-spoils-a-restore.md), so nobody gets a second reset from it.

There is no waiver for a checkpoint that the anchor has not logged, nor for entries that the node's certificates rest on. Those still count toward stopping the anchor.

**What lost,** on paper.

- *Having the node empty `data/` by itself.* It would lose batches and receipts for the sake of one entry.
- *Posting lost registrations again.* Their holder could bring them months later, and seat a joiner that has long gone. Their sender was warned that they were not `copied`.
- *Losing no entry.* Each would have to wait for a quorum, but registrations and epochs must go on when the set is dead.

**Cost.** The restart drops the node's pending payments, and a lost reset costs everyone a real one. The node's `/v1/resets` still lists the one that it went through alone. A later tester found two gaps: [a registration that is sent again](resent-registration-strands-its-holder.md), and [the next roll call](latecomer-deadlocks-next-roll-call.md).

**Tests.** `TestANodeThatHoldsLostEntriesComesBackByItself`, `TestAHolderOfLostEntriesReadsOnWithNoReset`, `TestAHolderOfALostProofReadsOnOnceThatIsLoggedAgain`, `TestTheAnchorPassesALostResetOnce`, `TestNoWaiverComesFromALoneAnchorOrTakesAFinalBlock`, `TestANodeTakesOnlyAWaiverThatCostsItNoBlockAndNoFork`, `TestAWaiverReplacesTheEndOfTheLogAllAtOnce`.
