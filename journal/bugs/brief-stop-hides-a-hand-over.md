# A brief stop hid an ordinary change of set

**Found by** a tester, a model, on the real programs. [Our short roll call](../traces.md) caused it.

**How it showed.** As in [the earlier case](wiped-quorum-proves-old-log-whole.md), but within 18 s. The founder handed over to the joiners on the second machine, and lost its disk. The first home then signed a second history.

**Cause.** Our bound on the stop ruled out only a reset elsewhere.

**Fix.** The short roll call is undone.

**Cost.** [A restart waits for an absent set](restarted-anchor-waits-for-absent-set.md) again.

**Test.** `TestARollCallWaitsForASetWhoseDeadlineHasPassed`, whose rule again has no exception.
