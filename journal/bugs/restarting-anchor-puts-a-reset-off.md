# A single anchor that kept restarting put a reset off

**Found by** a model that reviewed the journal's open points.

**How it showed.** With a restart every few seconds, an overdue registration brought no reset.

**Cause.** Each start gives a proof 15 s. A group sums that time in Raft, but a single anchor starts from its log alone.

**Fix.** It logs the sum as an `overtime` fact while it gives that time: each idle second, or every 4 s under calls. Counting starts would have been simpler, but two quick crashes would then have left a proof no time at all.

**Cost.** Up to 30 small entries before such a reset. A life of under a second adds nothing to the sum.

**Test.** `TestASingleAnchorThatKeepsRestartingPutsNoResetOffForGood`.
