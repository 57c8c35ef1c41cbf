# A new order passed a blocked one that pays its own payer

**Found by** a tester, a model, on real processes.

**How it showed.** A revoked order to its own payer waited for a blocked wage. The payer's new order passed it, and it was `dropped` once the wage came.

**Cause.** [The guard of a withheld order's money](new-order-spends-withheld-money.md) asked whether the order brings its payee anything. One to its own payer does not, but still needs its whole amount.

**Fix.** Every withheld order that had paid keeps its payer's new ones back.

**Cost.** As for any other withheld order.

**Test.** `TestNoNewOrderPassesAWithheldOneToItsOwnPayer` failed before.
