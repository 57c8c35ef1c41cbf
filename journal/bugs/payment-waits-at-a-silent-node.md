# A lost book paid again what waited at a silent node

**Found by** the wallets' author, a model, from reading. A story on the toy chain showed it.

**How it showed.** Invoice 2 waited behind a gap, at a node that was down. A new book paid it with the gap's nonce, and the old payment followed when the node came back.

**Cause.** Two nodes' lists were enough, but a waiting payment may be at one node alone.

**Fix, in part.** A book that meets any payment which it lacks knows that it is not the key's only one. It then signs no keyed order or row until one comparison has heard every listed node, or the anchored ledger's time has passed the latest expiry that anything signed by then can have. That covers a lost book of any account that has ever paid, and an old copy after which anything paid.

A tester, a model, then found that `--dry-run` passed a payroll which this rule would hold, so the preview now says so too.

**Cost.** A new or second book on a used key is held for up to an hour while a listed node is down, unless that node is left out, or a single order is told to pay. A key's only book never waits.

**What remains, and why.** The payment waits only at unlisted nodes, or the chain shows nothing that the book lacks. The book then sees exactly what an intact one sees, so any rule must bind every wallet. These were weighed:

| Rule | Why it lost |
|---|---|
| Every new book hears every listed node | A first payment fails whenever one node is down, and old copies and unlisted nodes remain. |
| Every book waits out the longest expiry | An hour for each order, since any book may be an old copy. |
| Share the unseen payment's nonce | It is known only if no wallet sends a payment before the one below is anchored. A payroll would pay one row in each few seconds. |
| Void the nonces above one's own | The payment may wait at any nonce, and each void costs the fee and releases the next. |
| The chain refuses a second payment with one key's salt | It would close the case, but every node must then keep an hour of salts in the ledger, and 21 bits collide within a payroll. That is a new ledger and payment format, and was not built. |

**Test.** `TestABookThatHasMetAnotherHearsEveryNode` and two TypeScript stories. `TestOpenALostBookPaysAgainWhatOnlyAnUnreachableNodeHolds` shows what remains.
