# One cut-off node made a second device pay a final invoice again

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** The first listed node, on the old fork, named a revoked payment as the user of a nonce. The book saved that for good.

**Cause.** One node's payment was joined to the other nodes' word that the nonce was anchored.

**Fix.** Only an anchored proof marks a nonce as known. A book of `bc27dc4` has its marks worked out afresh, from the payments that it really has, when it is first opened. Its file then has a new version, which that release refuses.

**Cost.** One proof for each unknown nonce. An upgraded book looks up again the nonces of its voids and forgotten orders, and holds orders if those are pruned, until they are waived.

**Test.** `TestAnySignedPaymentHoldsAnOrder`.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestARevokedOrderIsPaidOnce` and `TestModel` have such stories.
