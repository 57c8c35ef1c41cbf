# A payroll's step expired before it had saved up

**Found by** a tester, a model, before the ration that caused it was released.

**How it showed.** With `new_accounts=20` and another payer using the ration, steps of 100 new payees that were signed for 25 s never paid,
however often they were signed again.

**Cause.** An owner forgot a payer with its last order, and with it the turns that it had saved up. Each signing began at nothing.

**Fix.** An owner remembers the savings of up to 16,384 such payers, and gives them back with the payer's next order.

**Cost.** About a megabyte at most. A restart still loses the savings, and so does a full list.

**Test.** `TestAStepThatIsSignedAgainKeepsWhatItHasSavedUp`.
