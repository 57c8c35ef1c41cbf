# A payment that had failed was freed 30 s before its expiry

**Found by** a tester, a model, on real processes.

**How it showed.** It was read 25 s before its expiry, and paid at once. The payment that needed its money was read 2 s later.

**Cause.** [Yielding](../failed-nonce-payments.md) used the last call of orders, for which going early costs less.

**Fix.** It waits until 5 s and three block intervals are left.

**Cost.** A run of failed turns in that time lets the payments behind it expire.

**Test.** `TestAPaymentThatHadFailedWaitsForUnreadOrphansUntilItsLastSeconds` failed before.
