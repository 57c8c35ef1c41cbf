# The TypeScript wallet on orders

## The problem

The wallet paid by nonces, and guessed from the account's payments whether another book had paid an order. A lost book or a second device could pay twice if the first payment waited at a node that was down, or had been revoked by a reset. The guesses also cost safe payments: with one of three nodes down, a new browser held every order. Six files imported each other.

## The design

The ledger now [pays an order once](../docs/orders.md), so the wallet keeps one rule: it signs a payment or a void only from the order's own date, or from an anchored proof that the order is open. `errand.ts` posts, and `review.ts` reads the proofs when a node says that a payment can't enter. A node's word only ever starts a review.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to wait | Post to `/v1/payments` and poll the receipt, as before. | `POST /v1/orders?wait=` is one call, but a browser has six connections to a node for all its tabs. Polling that route would fetch a proof ten times a second. The price is that an order which another device signed from another second is learned only when it is final. |
| Where the list of all past orders lives | One text, with its claim to be whole | A text for each record is cheaper to write. But a browser can clear its data between two steps, and the claim would then outlive its records. The price is that this text grows by about 20 bytes an order. |
| What proves that list whole | The table's proof, and then the account's count over history | The count alone needs a proof for each of another device's payments, and fails as soon as nodes prune. |
| When to sign again | When a node says that the payment can't enter | The first version also asked the clock. With a fast clock and only one node heard, it would have refused every proof as too old. |
| A released book | Read beside the new one, and never changed | Importing it once would miss what a tab of the old release writes later. |
| A cancel of an order that was never signed | A void on the ledger, which costs the fee | Closing it in the book is free, but an old copy of the book would then call a paid order cancelled. |
| Stops and payrolls | Left out | The client has no payroll. It still checks the proofs of stopped rows. |

## It did not shrink by a third

The aim was a third less code. These are lines of `src`, formatted alike.

| Part | Before | After |
|---|---|---|
| The wallet | 1,742 | 1,399 |
| Checking the table's proofs, kinds of payment, and history, all new | 0 | 347 |
| Transport, failover and the other proofs | 1,982 | 2,042 |
| All | 3,724 | 3,788 |

The bundle went from 44 to 45 KB gzipped. Surveys, recalls, shields and the filling of gaps are gone. But this client never had payrolls, where most of the guessing was. And three jobs are new: proving that an undated order is open (about 430 lines), comparing a converted key's nonce payments (138), and reading four formats of released book (95). A wallet that took only dated orders on new keys could leave out most of those. What was gained is the guarantee, and not size.

## What it costs

Three alternating runs in Chromium, against four validators on the same four cores of a busy machine. Each figure is the median of 11 calls, but for the hundred.

| Call | Before, in ms | After, in ms |
|---|---|---|
| Pay a key until committed | 502, 503, 498 | 500, 488, 466 |
| Pay until final | 1,985, 1,994, 2,030 | 2,020, 2,034, 2,010 |
| Pay 100 keys at once until final | 4,317, 4,441, 4,536 | 3,786, 3,766, 4,100 |
| Sign, with 500 open orders | 99, 102, 84 | 22, 21, 15 |
| List the orders | 1.3, 2.6, 1.4 | 17, 17, 13 |

Listing got slower, since each order now has a text of its own. The later runs also listed 33 orders where the earlier listed 22.

## How it was checked

The seeded model has three devices, a table of 1, 3 or 10,000 records, replays, resets, pruning, lying nodes, wrong clocks, crashes, and stores that are cleared or put back under running tabs. It demands that no order pays twice, unasked or not at all, and that no final answer is false. The old model had to allow two books to pay twice.

To see that the tests can fail, we broke the wallet in 13 ways, such as signing from the clock and accepting a count that is one short. The seeds caught nine, and the stories three more. Taking another order's proof went unnoticed, and now has a story.

The stories found three faults in the first version, none of which was released:

- A slow anchor made an intact book ask for an archive, because the wallet gave up on the anchor after half a second and so could not settle its own committed payments.
- A store that saved a payment and then failed gave a plain error, though a later `resume` would send that payment.
- A cancel sent the order's payment if an older book was put back during the call.

A tester, a model, found three more on a real cluster. A cancel skipped the comparison's doubts, so with no book it called an order cancelled that a nonce payment had paid, and its user would have paid again under a new key. The seeds had missed it because they left such cancels out, on the wrong guess that a cancel is its caller's ruling. The void now leaves, and the answer is `Held`. A `resume` on an old copy of a released book paid an order that a later copy had cancelled, because its payment had not expired; one whose nonce another payment took now lapses. And a key that the last release had paid was paid again if the amount differed; its salt now holds the order.

The client of the last release also wrote a book in Chromium's IndexedDB, with 107 paid orders and one each that was sent, being cancelled and only signed. The new client finished those three, and repeated six orders with and without that book. The payee's balance was exact. That was one run by hand; the tests keep books of two releases as files.
