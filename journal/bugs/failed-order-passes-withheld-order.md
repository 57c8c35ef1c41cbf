# An order that had failed passed a withheld one that had paid

**Found by** a tester, a model, which was trying to break two fixes: [one](failed-payment-takes-later-deposit.md) puts failed orders last, and [the other](payee-of-blocked-payment-fails.md) has a payment wait for its funder.

**How it showed.** A rent waited for a blocked wage. The tenant's later order, which had failed, paid meanwhile, and the rent then failed.

**Cause.** "Last" meant that no other owed payment was ready, and a withheld one is not.

**Fix.** Failed orders also wait while one of their payers has a withheld payment that had paid.

**Cost.** All such orders wait for that one payer.

**Test.** `TestAnOrderThatHadFailedWaitsForItsPayersWithheldOne` failed before.
