# A customer could make a merchant's pull say FINAL

**Found by** a tester, a model, on the real programs.

**How it showed.** The customer imported a record under the merchant's next ID, with the bill's terms. The pull said FINAL, and paid nothing. A model that read the code then paid 1 to a stranger under that ID, and a lookup with no terms said `paid`.

**Cause.** Wallets took any record in a payee's space for the payee's own, though the controller can write there.

**Fix.** An `old` record in a space is a taken ID. A payee's order is paid only on its terms, and a lookup or a cancel without them fails with `ErrNeedsTerms`.

**Cost.** A merchant's program must pass the whole order to `Show` or `outcome`.

**Tests.** `TestNothingThatAPayerWritesPassesForAMerchantsPayment` and `TestAMerchantBelievesNothingThatOnlyItsCustomerWrote`.
