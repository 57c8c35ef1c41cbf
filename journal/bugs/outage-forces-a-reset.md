# The anchor's own outage could force a reset

**Found by** a model that read the journal, where it was noted as left out.

**How it showed.** A registration was in a block, and its deadline passed while the anchor was down. The anchor ended the epoch as it started, before it took any proof.

**Cause.** No proof can come during an outage, and none was waited for after it.

**Fix.** If a registration is due in the interrupted epoch, that epoch waits for its proof for 15 s from when the anchor signs again, or an epoch if that is less. No block that lacks it becomes final meanwhile.

**Cost.** A reset that is needed comes that much later.

**The first fix missed long backlogs.** A tester, a model, showed that a registration over 128 blocks past the checkpoint still brought a reset, since the entries that lead there would lack it. In the simulator, with a group and epochs of 60 s, the backlog was then final 63 s after the anchor's return, against 1.2 to 1.4 s with no registration.

One entry now reaches the registration's proof, however far on that is. Archives page through its blocks by their hashes. They believe in so long a step only on the word of their node's log or of the anchor, since a source could otherwise leave entries out. Receipts in that step get proofs as long as a carry's. An archive can't fill such a step from others once both its node and the anchor have lost the entry.

| What lost, on paper | Why |
|---|---|
| Log the backlog in steps | Those entries lack an overdue registration, against promise 3. |
| Allow 1,000 blocks, which fit one answer | It only moves the limit. |

**Tests.** `TestAnOutageOverADeadlineLeavesTimeForAProof`, `TestALongBacklogAfterAnOutageBringsNoReset`, `TestALongBacklogIsSoonFinalAfterAnOutage` and `TestAProofOfAnyLengthIsTakenWhole`.
