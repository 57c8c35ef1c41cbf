# With a small `max_batch`, a cancel lost for 32 blocks

**Found by** a tester, a model, on real processes with batches of 150.

**How it showed.** 4,800 rows of a payroll paid in the 16 s after three nodes had taken their voids. The wallet's counts were true. In the simulator, with batches of 100, it was 2,702.

**Cause.** A void can't stop a payment that is in a run. Credit counts a batch as at least 4,096, so that each of many owners has some, and one owner could then be dozens of blocks ahead.

**Fix.** An owner has no more in runs than blocks take in 4 s, or two batches. The simulated cancel now loses at most five batches.

**Cost.** None at the default size, where credit is the tighter bound. Several owners may each be that far ahead.

**Test.** `TestACancelSoonStopsAPayrollWhenBatchesAreSmall`.
