# A cancelled payment paid, though its void had waited 15 s

**Found by** a tester, a model, on four idle validators.

**How it showed.** A payment waited behind a gap while an earlier nonce committed, and was then cancelled at the same node. When the gap closed, 29 to 46 of 100 cancelled payments paid.

**Cause.** Each move of the sender's nonce hands a waiting payment to its next owner, so several came to hold it. Its rival started again at the first. And "newest" meant "last to arrive here", so even an owner that had the void gave it up for another node's late copy of the payment.

**Fix** (`internal/payments/pool/rivals.go`).

- A void outranks any other payment in any order, and a proposer spells out a void that it holds in place of an offered rival. What a void ousts is dropped, not kept beneath it, so it can't come back when the void expires.
- An entry remembers the peers that it was given to or came from. Its rival goes to them as a notice, at the next beat and then every 2 s. Voids pass on from there, so they reach a node that had the payment even if they were posted elsewhere.
- A client's void also goes to all four owners at once, and to every other validator within a budget of sends.
- Other rivals go by when they reached the node, not by which of two jobs checked them first.

**What we did not do.** Handing every void to all four owners in the usual way would have each spread it, and three would pay for that in credit. So a notice is kept only as a guard.

**Our first fix told only the owners,** since telling all lets a client multiply its bytes by the size of the set. On ten real validators we then posted a late copy at a node that had not heard, together with the payment that closed the gap. That node offered both to a proposer that was no owner, and 61 of 100 cancelled payments paid. Hence all validators, and the budget.

**Cost.** One more field in a message. A void that waits is checked and held at every validator. The budget let the late copy win against [a large cancel](late-copy-beats-large-cancel.md), which was mended later.

**Tests.** `TestTheWinningRivalIsSpreadInAnyOrderOfDelivery` draws 300 histories among seven pools, with delays, reordering and loss. `TestAVoidBeatsItsPaymentInAnyOrderOfArrival` and the others in `rivals_test.go` take one pool.
