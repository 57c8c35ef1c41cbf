# A rival entered the batch that ended a carry

**Found by** a tester, a model, on real processes.

**How it showed.** Four validators guarded a blocked order. The one with 60% rebooted, which brought a renewal. A void of the order committed in the new fork's first fresh batch.

**Cause.** Voters judged that batch by the carry's rule alone, so only its proposer guarded. One that has restarted reads no orphan until the carry ends.

**Fix.** That batch must meet the fallback's rule too. Refusals alone would leave it to the draw, since the restarted validator may have most turns. So in a carry, a node that guards nothing holds all payments back if over a third of the stake says that it guards some. A voter that holds them back in a carry refuses a batch, where it would otherwise wait, since nothing else could end that wait.

**Cost.** Such a proposer's batch is empty, and it then holds payments for up to 4 s while it reads.

**Tests.** `TestNoRivalEntersTheBatchThatEndsACarry` and `TestAProposerThatRestartsInACarryTakesNoPaymentWhileAThirdGuardsOrphans` failed before.
