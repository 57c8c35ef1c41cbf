# A healthy chain with slow blocks warned that nothing was becoming final

**Found by** a tester, a model, on real processes.

**How it showed.** With blocks every 20 s, a third of `status --check` runs failed.

**Cause.** The warning allowed 12 s between proofs, whatever the interval.

**Fix.** It adds the block interval.

**Cost.** The warning comes one interval later.

**A second cause.** The script still failed in 2 of 5 later runs on a busy machine, by another warning: "Only a stake of 300 out of 400 is voting", for the first 20 s. A validator counted only once its vote had been seen, and one that starts just after a block has none to cast until the next. A node that had itself restarted likewise knew only the signers of one certificate. A validator's word that it is free to sign now counts until it has had one whole height to show it. So one that says so and never votes is noticed up to two blocks later.

**Tests.** `TestWarnings`, "slow blocks" and "one that has had no turn to vote". Its stalled proofs are now 14 s old, for 13. `TestAValidatorThatMissedABlockHasOneHeightToShowItsVote`.
