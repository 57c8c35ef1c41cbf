# With a small `max_batch`, a replaced payment paid up to 10 blocks after its newer rival came

**Found by** a tester, a model, on four validators with batches of 400 (`overtakes/older-rival-wins-in-backlog`).

**How it showed.** In a backlog, 27 to 31 of 75 replaced payments paid 4 to 10 blocks after their node had taken the newer rival.

**Cause.** Only a void can stand in for a payment that is in a run. At the default size all runs together hold two batches, so that is a race with the next blocks. With a small `max_batch`, [each owner could be 4 s of blocks ahead](cancel-loses-with-small-batches.md), and four owners 16 s.

**Fix.** An owner counts the others' runs too, so that all keep to what blocks take in 2 s, or two batches. Each may still have its stake's share of that, and 64 payments.

**Options that were not built.** Withdrawing a run for a rival would let a client spoil every run for nothing. Letting any rival stand in needs an order among rivals that every proposer can check, and payments carry no date of signing.

**Cost.** None at a `max_batch` of 4,096 or more. A payment that is already in a run still beats a rival that is no void. At first we wrote that into the promise, which is no fix. It is an open bug, and `TestOpenAnOlderRivalInARunBeatsANewerOne` shows it.

**Test.** `TestANewerRivalSoonWinsInABacklogOfSmallBatches`. Before the fix 861 payments paid after their rivals came, where it allows 400. The script passed twice.
