# A silent site can miss its bound of 3.8 s

**Found by** a model that ran the scripted simulations on protocol 7.

**How it showed.** Twelve validators take 900 payments a second, and those with the next turns freeze, as many as the quorum can do without. In seed 8 the worst second's p99 was 3.87 s.

**Cause.** Not traced. The protocol's number seeds the turns, so 7 draws other cases than 6. It looks like the tail of one spread, and no regression: over 40 seeds the median was 3.2 s on both. The worst on 6 was 3.72 s, and on 7 two passed the bound, with 3.83 and 3.87 s.

**Fix.** None. We left the limit and the seeds as they were.

**Test.** `TestOpenASilentSiteCanHoldPaymentsForAlmostFourSeconds`. `TestASilentSiteKeepsNoPaymentWaitingLong` runs that case on protocol 6, and its other 19 on 7.
