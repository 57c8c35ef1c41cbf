# A holder that started with a fast clock gave up its revoked payments

**Found by** a tester, a model that had not written the code, as a lead. The simulator showed it.

**How it showed.** Leavers with the only copies started two hours ahead, and could not reach the anchor. They said that they were free to stop. We had expected them to delete the batches, and they did not: that takes a snapshot or a full disk as well.

**Cause.** Until the anchor first answers, a node goes by its own clock, and by that the orphans had expired.

**Fix.** Orphans expire only once the anchor's log has reached that time too. That alone did not mend the test, since the pool also dropped their payments by the clock. So none is read into it before the anchor has answered. A start on a full disk deletes none until the anchor has told the time. Refusing an old set's late certificates still goes by the node's clock, since that only makes it more careful.

**Cost.** While the anchor is down, no orphan expires.

**Test.** `TestAFastClockAtAStartGivesUpNoOrphans`, `TestNoTimeIsBorneOutUntilTheAnchorTellsIt`.
