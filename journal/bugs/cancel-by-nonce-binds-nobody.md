# A repeated cancel by nonce said CANCELLED, and bound no other device

**Found by** the model that mended the wallets, from a reviewer's note.

**How it showed.** An earlier wallet had cancelled an order. The new one's cancel succeeded at once, and a device with no book then paid the order.

**Cause.** It answered from the book, and only that book knew of the cancel.

**Fix.** Both wallets send a void when they are asked to cancel such an order. They don't send one for every old cancel at the conversion, which would cost a fee for each unasked, and would not help a key that another device converts.

**Cost.** One fee.

**Test.** `TestACancelByNonceIsPutOnTheLedgerByItsRepeat`, and its twin in `TestTheBookOfOrders`.
