# A payment from the same book hid another device's from a payroll

**Found by.** Two testers, which were models, by reading.

**How it showed.** On the toy chain, the comparison with history was left out, though another device had paid a like order.

**Cause.** The book's count was compared with an account that had been read before its last payment.

**Fix.** The account is read again if the counts agree.

**Cost.** One more read of the account.

**Test.** `TestAPaymentFromTheSameBookHidesNoneByAnotherDevice`, which failed first.
