# A paid rival made voters refuse an honest yield

**Found by** a tester, a model, by reading. A test of the pool then showed it.

**How it showed.** A payment that had failed was about to yield, when another fork's orphan came, in which a rival had paid at that nonce. Voters refused the batch.

**Cause.** They refuse the yield of a payment that had paid, and went by its nonce alone.

**Fix.** They compare the whole payment. A rival that nobody owes is refused as before.

**Cost.** None.

**Test.** `TestAPaymentYieldsThoughItsRivalHadPaidOnAnotherFork` failed before.
