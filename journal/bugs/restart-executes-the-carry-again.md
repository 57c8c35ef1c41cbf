# A node that restarts just after a deep reset executes the whole carry again

**Found by** a tester, a model.

**How it showed.** Every validator was killed 0.3 s after a carry of 2.5 million payments was anchored. They voted again after 3 s, but answered only after 28 s, and payments stopped for as long.

**Cause.** The final state tried only once to copy the head, which after a start is still a little behind the anchored block. And the saved head was deleted as soon as the final state in memory had passed it, so a kill before the next snapshot left neither.

**Fix.** The final state copies the head wherever that is on its way, and goes on to a later anchored block if the head is past its own. A saved head stays until a snapshot on disk has passed it, and calls for that snapshot. See [the cost of a restart](../cost-of-a-restart.md).

**Cost.** The saved head and the next snapshot are on the disk together for a moment. Shedding still deletes the saved head.

**Test.** `TestAfterAStartTheFinalStateExecutesOnlyWhatTheSavedHeadLacks`, `TestTheFinalStateGoesOnToALaterBlockThatItCanCopy`, `TestASavedHeadStaysUntilASnapshotHasPassedIt`, `TestASavedHeadThatAResetLeftAsideIsReplaced`.
