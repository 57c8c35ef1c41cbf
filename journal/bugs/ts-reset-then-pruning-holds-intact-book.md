# A reset between two uses left an intact TypeScript book holding every order

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A payment was committed, became final, and was pruned after a later reset. Its order could not close, and held all others.

**Cause.** A committed order was closed by the checkpoint only while that was of the same fork.

**Fix.** The anchor gives the first proof that reaches a block, at `/v1/first-proof`. If it is of the same fork, the order is final. Otherwise the wallet walks batch headers from that proof's tip to its own batch, which shows a carry. Nodes keep those headers for good (`TestACarrysHeadersAreKeptForGood`).

**What remains.** If every listed node joined or skipped past the carry, or the payment was never seen committed, only an archive can say who used the nonce. Another device may have, so other orders are held.

**Cost.** One call at the anchor, and 148 bytes at each node for each carried batch.

**Test.** The story "a reset and pruning hold no order of an intact book" in `TestTheBookOfOrders`.
