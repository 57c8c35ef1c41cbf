# Last month's payment was shown with today's date

**Found by** the clerk's model, at seed 1,941 of 2,500.

**How it showed.** The anchor was away, the book was lost, and two days later a like order was held. The message dated the old payment today, so the clerk skipped the new order for it, and that debt was never paid. A payroll's `--held-since` went by the same date.

**Cause.** A payment with no anchored proof was dated when the book met it.

**Fix.** It is dated no later than its expiry. The example page already went by that.

**Cost.** None. Such a date can still be up to an hour late.

**Test.** `TestAPaymentThatIsNotAnchoredIsNotDatedAfterItsExpiry`.

**Another seed, 4,686, was the clerk's own fault.** It repeated `--other-debts payroll` after that name had come to mean this month's, was shown a list that said so, and accepted it. The clerk now corrects that answer, as it does any other that the list shows to be false. No check changed.

**Since the rewrite for orders,** its tests are gone. It can't happen, since a wallet compares orders only with anchored nonce payments.
