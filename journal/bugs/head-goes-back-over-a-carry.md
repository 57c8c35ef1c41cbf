# A node that lacks the end of a carry goes back to its beginning

**Found by** a model, in the logs of a run on 150 machines.

**How it showed.** Every validator was killed just after a reset of 2.46 million payments. One slow machine was then not ready for 50 s. Its log showed its ledger at batch 117, just after it had started from batch 672 or so.

**Cause.** While the head block's batch is out of reach, a node moves its state to its published block. One that lacks a carry's last batches can publish none of the carry, so that block was the old checkpoint. It threw its state away, and executed the whole carry again.

**Fix.** It makes that move only if it holds no more than a few batches beyond that block, on the way to the head.

**Cost.** None that we know of.

**Test.** `TestANodeThatLacksTheEndOfACarryKeepsItsSavedHead`.
