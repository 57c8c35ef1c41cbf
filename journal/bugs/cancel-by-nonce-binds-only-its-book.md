# A cancel by nonce bound only its book

**Found by** a reviewer of the journal, a model.

**How it showed.** Another device paid an order that a nonce wallet had cancelled, unless the cancel was repeated.

**Cause.** A nonce's void names no order.

**Fix.** After its first final payment, a wallet voids each such order or row. Go stops a payroll instead if over 100 rows are cancelled and no other is unpaid. A tester, a model, broke the first version in four ways: the converting call bound nothing, one row's cancel became a stop, committed payments waited for the voids, and TypeScript missed payrolls and shelved orders. It goes by the ledger, so a kill only leaves the rest to the next call.

**Cost.** A fee for each, once. TypeScript needs a store with `names` for an old book of over 100 orders. Until a wallet with that book has paid, nobody else can know of them.

**Test.** `TestACancelByNonceIsPutOnTheLedgerAtTheConversion`, and "so does the first payment" in `TestTheBookOfOrders`.
