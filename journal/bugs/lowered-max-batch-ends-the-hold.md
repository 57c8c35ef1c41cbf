# A lowered `max_batch` ended an honest hold

**Found by** a tester, a model. [Our own fix](small-full-batches-prolong-the-hold.md) had caused it.

**How it showed.** The new set lowered `max_batch` from over 2,000 to 100 before the holder returned. Rivals then beat committed payments.

**Cause.** Each small batch was charged to the allowance, as if the old set had needed a block for it. One orphan now filled twenty.

**Fix.** The charge is gone. A price by the old fork's rules would mend this case, but not that of an old fork whose own fallback had hurried. A hold that only a hostile set can prolong, at a fee for each payment, is the lesser harm.

**Cost.** The earlier bug is open again.

**Test.** `TestLargeOrphansKeepTheHoldInSmallBatches`.
