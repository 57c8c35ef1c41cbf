# A cancel by nonce bound only its book

**Found by** a reviewer of the journal, a model.

**How it showed.** Another device paid an order that a nonce wallet had cancelled, unless the cancel was repeated.

**Cause.** A nonce's void names no order.

**Fix.** After its first payment, a wallet voids each such order, and Go stops a payroll whose unpaid rows are all cancelled. It goes by the ledger, so a kill only leaves the rest to the next call.

**Cost.** A fee for each, once. TypeScript covers only the orders that the old book lists. Until a wallet with that book has paid, nobody else can know of them.

**Test.** `TestACancelByNonceIsPutOnTheLedgerAtTheConversion`, and "so does the first payment" in `TestTheBookOfOrders`.
