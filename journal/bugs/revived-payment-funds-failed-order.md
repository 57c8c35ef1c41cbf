# A revived payment funded an order that had failed

**Found by** a tester, a model, by reading. A test of the pool then showed it.

**How it showed.** A loan and its payee's order had both failed, and were freed for one batch. The loan now paid, and so did the order. The payee's rent, which had paid and was waiting for a wage behind a gap, then failed.

**Cause.** An order that had failed is withheld only if it is covered. While a replay decides which failed payments pay, the line counts none of their money, so the order looked uncovered.

**Fix.** The line withholds such an order after any pick that had failed, until the replay has decided that. A first fix did so only if the pick would pay the order's payer. Another tester then showed on real processes that its fee, or an account that it opens, can cover the order too.

**Cost.** That order waits behind its payer's others, though it may fail again.

**Tests.** `TestAnOrderThatHadFailedTakesNoMoneyByWayOfARevivedPayment` and `TestAnOrderThatHadFailedTakesNoMoneyOnceARevivedPaymentOpensItsPayee` failed before. The script `sums/revived-opening-covers-failed-order` does right in both its modes.
