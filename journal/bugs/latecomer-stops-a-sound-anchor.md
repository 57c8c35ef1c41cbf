# A node that had missed a restore stopped a sound anchor

**Found by** the simulator, in seed 63 with `-rules` at `6ea81917`.

**How it showed.** A single anchor lost its disk. One validator, with 27% of the stake, alone held the last entry and was down, so the roll call rightly went on without it. A registration then gave that validator 35% of the coming set, and the anchor lost power before another block was final. The validator came back in the next roll call, and the anchor stopped for good with "this log is a second history". Nothing final was lost, but an operator had to restore it.

**Cause.** The log did not say whether a start had followed a full roll call or `--alone`. So the anchor guessed that from how much stake held the lost entries, by today's sets. A liar that showed the same entries could tip that count too.

**Fix.** A start that a quorum has answered logs the fact `answered` after its `token` entry. A node that is due a waiver at such a start never counts toward stopping the anchor. It also answers later roll calls whatever notice it holds, since no quorum saved that notice.

**What lost.**

- Weighing such nodes only by the sets that both logs share, on paper. That leaves the liar.
- Keeping the fact in the group's state, on paper. A second restore loses that.
- Marking the starts on `--alone` instead, which we built first. A tester, a model, pointed out that a lost mark, or a start by an earlier release, would then pass for a full roll call.

**Cost.** One more entry at each start. A start with no mark is judged as before. So is a node that holds a *start* which the log lacks, since a lineage does not say which of two starts came first.

**Tests.** `TestLatecomersWithOverAThirdStopNoAnchorThatAQuorumRestored`, `TestLatecomersStopAnAnchorThatLeftThemOnTheOperatorsWord`.
