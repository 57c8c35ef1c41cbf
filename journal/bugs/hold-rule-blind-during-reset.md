# During a reset a second Go wallet paid a committed invoice again

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** While the new fork waited for a joiner, a second device paid two invoices, of which one was committed already. It was paid twice.

**Cause.** The wallet compared only the nonces below the committed one, which a reset lowers until its carry lands.

**Fix.** Before it signs an order with a key, the wallet asks every node for the key's payments that are not anchored, and any signed one may hold the order. Two nodes must also say that no reset is under way. The list of reverted payments would not have done: a node without the orphans has none.

**Cost.** One more call to each node for each survey, and no order with a key is signed during a reset.

**Test.** `TestAnySignedPaymentHoldsAnOrder`.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestARevokedOrderIsPaidOnce` and `TestModel` have such stories.
