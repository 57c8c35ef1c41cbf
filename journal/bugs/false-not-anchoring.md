# A healthy chain with slow blocks warned that nothing was becoming final

**Found by** a tester, a model, on real processes.

**How it showed.** With blocks every 20 s, a third of `status --check` runs failed.

**Cause.** The warning allowed 12 s between proofs, whatever the interval.

**Fix.** It adds the block interval.

**Cost.** The warning comes one interval later.

**What is left.** The script still failed in 2 of 5 later runs on a busy machine, by another warning: "Only a stake of 300 out of 400 is voting", for the first 20 s. Our guess is that one validator started too late for the first block, and that nothing shows its vote until the second. `TestOpenScripts/false-not-anchoring` runs it.

**Tests.** `TestWarnings`, "slow blocks". Its stalled proofs are now 14 s old, for 13.
