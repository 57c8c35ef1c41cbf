# A healthy chain with slow blocks warned that nothing was becoming final

**Found by** a tester, a model, on real processes.

**How it showed.** With blocks every 20 s, a third of `status --check` runs failed.

**Cause.** The warning allowed 12 s between proofs, whatever the interval.

**Fix.** It adds the block interval.

**Cost.** The warning comes one interval later.

**Tests.** `TestWarnings`, "slow blocks". Its stalled proofs are now 14 s old, for 13.
