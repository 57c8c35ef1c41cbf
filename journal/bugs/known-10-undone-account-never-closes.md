# An order whose account a reset undid could never close

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** Long after its expiry, `pending --wait` and `cancel` both failed on it.

**Cause.** An account's absence has no proof, and only a proof ended an order.

**Fix.** It lapses once two nodes say that the account is missing at an anchored block past its expiry. If both lie, its nonce is still not known, so the next payment takes that nonce again or is held for the first.

**Cost.** This one closing rests on two nodes' word.

**Test.** `TestAnOrderClosesWhenAResetHasUndoneItsAccount`, and its twin in `TestTheBookOfOrders`.
