# The cancel of an order that had overdrawn by nonce bound no other device

**Found by** a tester, a model, on real processes.

**How it showed.** In both wallets the cancel succeeded with no void, and another device then paid the order.

**Cause.** The book had it as closed, but the ledger has no record under its order key.

**Fix.** A cancel voids such an order, even if it learns of the overdraft on its way. So does the first payment, as for a nonce wallet's cancels, since the debt may have been paid under a new ID.

**Cost.** One fee for each such order. Other devices call it cancelled, and not dropped.

**Test.** `TestAnOrderThatOverdrewByNonceIsEndedForEveryDevice`, and its story in `TestTheBookOfOrders`. Both were seen to fail first.
