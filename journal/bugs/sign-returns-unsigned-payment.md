# `Sign` returned a payment with no signature

**Found by** a tester, a model, on real processes.

**How it showed.** Another device had tried an order, which was dropped. `Sign` gave a signature of zeros, and no error.

**Cause.** The book rebuilds such a payment from the ledger's record. A seed of the TypeScript model met the twin.

**Fix.** Go signs the rebuilt payment, which is the one that entered. TypeScript does not know that payment's since, so it throws.

**Cost.** None.

**Test.** `TestSingleOrders`, and "sign gives no unsigned payment" in `TestTheBookOfOrders`.
