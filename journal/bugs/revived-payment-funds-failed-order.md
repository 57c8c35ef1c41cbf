# A revived payment funded an order that had failed

**Found by** a tester, a model, by reading. A test of the pool then showed it.

**How it showed.** A loan and its payee's order had both failed, and were freed for one batch. The loan now paid, and so did the order. The payee's rent, which had paid and was waiting for a wage behind a gap, then failed.

**Cause.** An order that had failed is withheld only if it is covered. While a replay decides which failed payments pay, the line counts none of their money, so the order looked uncovered.

**Fix.** The line also withholds such an order if an earlier pick that had failed would pay its payer.

**Cost.** That order waits behind its payer's others, though it may fail again.

**Test.** `TestAnOrderThatHadFailedTakesNoMoneyByWayOfARevivedPayment` failed before.
