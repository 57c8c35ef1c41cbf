# A node that had missed a restore could answer no later roll call

**Found by** a tester, a model, on real processes.

**How it showed.** One of four validators held a lost entry, and was down. Later another failed, and the anchor restarted. The first came back, so a quorum was up, but the anchor never signed.

**Cause.** The node needed its waiver to answer, and waivers come only after the roll call.

**Fix.** A page that would earn a waiver counts as an answer, if it names this roll call. It does not if its sender has seen a start or a notice that the anchor lacks. At first such nodes still counted toward condemning the log, and another tester, a model, had two of five stop a sound anchor at a plain restart. They now count so only while no block has become final without them.

**Cost.** None measured. A log that `--alone` made a second history now passes a later roll call if under a third holds the first, and those have no later final block.

**Tests.** `TestANodeThatMissedARestoreCountsInTheNextRollCall`, `TestALatecomerAnswersOnlyThePresentRollCallAndNotFromAnotherStart`, `TestLatecomersDoNotCondemnALogWithLaterFinalBlocks`.
