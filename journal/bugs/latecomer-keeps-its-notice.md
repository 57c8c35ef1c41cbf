# A roll call counts a latecomer, and loses the block that only it knows of

**Found by** [a search of the rule](../latecomers.md), and confirmed on the real service.

**How it shows.** A restore loses a final block's entry, and one honest validator hands back its notice. The anchor restarts before a quorum has saved that notice again. The validator is now down, and a liar denies the notice. A latecomer completes the quorum, and the anchor signs on without the block.

**Cause.** Any two quorums share an honest validator, but here that one was the latecomer. Its page was refused as another history, and counted as an answer without its notice being taken.

**Fix.** A latecomer hands back its notice and its proof before it counts.

**Cost.** A roll call may inherit a notice that was never final, which only delays a reset until it is logged.

**Tests.** `TestALatecomerThatAnswersARollCallBringsItsNotice`, `TestALatecomerThatAnswersARollCallBringsItsFinalBlock`.
