# Lowering a grant that a restore had lost waited for no quorum

**Found by** the model that fixed the earlier grants, in the code. A script then showed it on the real programs.

**How it showed.** A grant of 9,000 was lost in a restore. `admit --max-stake 200` exited 0 on a halted chain, a second restore lost that too, and the first token registered 9,000.

**Cause.** `admit` waited only if the log showed that its grant lowered another. A restored log can't show that.

**Fix.** `admit` always waits for a quorum, as `register` does. A repeat after a start of the anchor is logged again, so that the quorum has that start too, and the lost entries can't come back. The record of a key's largest grant is gone, and so is the rule for older chains.

**Not chosen.** Waiting only if the log has a second start, which every chain soon has. Refusing any token whose grant the log lacks, which would let a restore undo an `admit` that had exited 0.

**Cost.** Every `admit` waits for a poll or two. On a halted chain it takes 10 s and exits 3, though its token works.

**Tests.** `TestNoAdmitSucceedsBeforeAQuorumHasSavedItsGrant`, which failed before, and `TestAGrantIsCopiedOnlyOnceAQuorumHasItAndTheLastStart`. Three older tests of `admit` run with no validators, and now accept exit 3.
