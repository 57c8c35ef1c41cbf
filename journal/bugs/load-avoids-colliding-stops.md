# A fast load made no stops from its busy wallets

**Found by.** A model that reviewed the changed tests.

**How it showed.** After one stop was counted as lost, busy wallets made voids in place of stops above 20,000 a second. The figures at those rates were measured so.

**Cause.** Two series shared their 20 bits, and the load did not go on as wallets do.

**Fix.** It makes those stops again. A row or stop that is refused for another series' stop is signed again from the second after.

**Cost.** Such a payment waits for that stop to be final.

**Test.** `TestABusySendersStopIsSignedAgainOnlyAfterAnotherSeriesStop`.
