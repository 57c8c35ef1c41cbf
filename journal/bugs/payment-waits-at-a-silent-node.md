# A lost book paid again what waited at a silent node

**Found by** the wallets' author, a model, from reading. A story on the toy chain showed it.

**How it showed.** Invoice 2 waited behind a gap, at a node that was down. A new book paid it with the gap's nonce, and the old payment followed when the node came back.

**Cause.** Two nodes' lists were enough, but a waiting payment may be at one node alone.

**Fix, in part.** A book that is new, or that meets any payment which it lacks, may not be the key's only one. It signs no keyed order or row until one comparison has heard every listed node, or the anchored ledger's time has passed the latest expiry that anything signed by then can have. So no listed node can hide a lost book's payment by its silence. The preview says so too, and the page offers to check again.

**The first fix had two holes,** both found from reading and then shown by stories. It trusted a new book if the account had no payment in a block, though a lost one may have sent the first ones. And it did not count another book's void or overdraft as a meeting.

**Cost.** While a listed node is down, a new book is held for up to an hour from its first use, even on a new key. Leaving that node out ends it, and so does telling a single order to pay. Orders with no key, converted books and a book that has once heard every node don't wait.

**What remains, and why.** The payment waits only at unlisted nodes, or an older copy of the book lacks nothing that it can be shown. That copy sees exactly what an intact book sees, so any rule must bind every wallet. Two were built in Go, and run against the client's tests:

| Rule | Result |
|---|---|
| Every keyed order hears every listed node | An intact book is held whenever one node of three is down, so there is no failover. Unlisted nodes remain. |
| [Nothing is signed behind the account's first nonce](../alternatives/wallet-first-payment-alone.patch) until that is in a block | It closes the case of a new account, unlisted nodes too, and holds nothing. It does nothing for a used account. Nine other tests of 55 fail, since a first payroll can't wait behind a gap or in a halt. To cover every copy it must bind every nonce, which lets a book send one order or one stretch of rows in each block. |

These were only weighed:

| Rule | Why it lost |
|---|---|
| Every book waits out the longest expiry | An hour for each order, since any book may be an old copy. |
| Void the nonces above one's own | The payment may wait at any nonce, and each void costs the fee and releases the next. |
| The ledger keeps a tag for each account, and takes only payments with that tag | A copy shares its book's tag, so it fails in the very case that is left. |
| Each payment names the one before it, and the ledger keeps the last | It closes the case. But a payment has no spare bits, each account's leaf and proof change, and one cancel or expiry would end every later row of a payroll. |
| The ledger refuses a second payment with one order's salt | It closes the case. But every node, snapshot and loan must then hold an hour of salts, 11 million at 3,000 a second. |

**Test.** `TestANewBookHearsEveryNode`, `TestABookThatHasMetAnotherHearsEveryNode` and eight TypeScript stories. `TestOpenALostBookPaysAgainWhatOnlyAnUnreachableNodeHolds` shows both cases that remain.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestALostBookPaysNothingAgain` has its story.
