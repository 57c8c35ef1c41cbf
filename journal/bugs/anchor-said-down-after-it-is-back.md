# Nodes say that the anchor is down after it is back

**Found by** a tester, a model, on real processes.

**How it shows.** All the members were killed for longer than an epoch. Blocks became final as soon as they were back, but nodes warned `anchor_silent` for 25 s more.

**Cause.** Members that resumed counted what was left of the epoch from their restart, and nodes take an overdue epoch for silence.

**Fix.** [A restarted group forms anew](../votes-end-with-the-process.md), and a new group goes by the dates in its log.

**Cost.** None of its own.

**Test.** `TestARestartedGroupCountsItsOutageTowardsTheEpoch`.
