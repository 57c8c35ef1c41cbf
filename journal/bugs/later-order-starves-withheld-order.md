# A payer's later order took a withheld one's money

**Found by** a tester, a model, on real processes.

**How it showed.** A rent waited for a blocked wage. A later order spent the rest of the balance, so the rent failed when the wage came.

**Cause.** Each order was judged alone.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestNothingOfItsPayersPassesAWithheldFirstOrder` and `TestEveryRevokedPaymentThatHadPaidPaysAgain` failed before.
