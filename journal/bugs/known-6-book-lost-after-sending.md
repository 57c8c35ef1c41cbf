# A book that was lost just after sending paid an invoice twice

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** Two invoices waited in a halt. A new book repeated the second, took the first one's nonce, and so let the second's old payment follow.

**Cause.** Only payments in blocks were compared.

**Fix.** Before it signs an order with a key, the wallet asks every node for the key's payments that are not anchored, and any signed one may hold the order. Nodes list those at `/v1/accounts/{address}/unanchored`.

**What remains.** See [the payment that waits at a silent node](payment-waits-at-a-silent-node.md).

**Cost.** Anyone can read a sender's waiting payments from a node.

**Test.** `TestAnySignedPaymentHoldsAnOrder`. The story "a lost book sees the payments that wait" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestALostBookPaysNothingAgain` has its story.
