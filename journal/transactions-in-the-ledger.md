# Transactions in the ledger

## The problem

The ledger knew one transfer of 160 bytes, and forgot it within a day. So both wallets built payrolls, names and cancels out of seals, memos and counting. That was most of their code and of their bugs, an ID could still pay twice, and a split payment could pay two legs and drop the third. [transactions.md](../docs/transactions.md) has the rules that replace it. They were first modelled in Python, apart from any bytes. This entry tells what changed when they met the real ledger.

## How a batch holds one

Released programs must go on crediting their customers, whoever pays them. So a transfer is an ordinary entry, and the question was what else to store.

| Option | Outcome |
|---|---|
| One first entry that commits to the bytes and the fee | Its ID then depends on the state, so every index of receipts needs a second key. |
| Fees and holds beside the bytes, outside the body | `receipts_root` would not cover them, so a node could hide a payment in and a fee out from one statement. |
| A lead whose ID is the transaction's, and an entry for each posting | **Chosen.** Receipts, proofs, waits and archives work unchanged. A single transfer takes three entries. |

A transaction therefore takes as much of `max_batch` as it has entries, and not only its weight. Otherwise every bound on a body's size would have tripled.

**A wrong guess: that a transfer's ID need not hold the payer's count.** With only hash bits in it, the ID would survive any replay. But a released wallet counts each entry from its key, and 89 bits collide too easily: see [the attacks](attacks-on-protocol-8.md). The count is back, which leaves 51 bits to bind a long reference. Full strength needs the transaction's bytes and its receipt.

## Rules that changed

- **Only the window reads the batch's time.** In the model, a stamp's day and the end of a hold went by it too. A proposer executes a batch before it knows its date, so each such rule would have needed a second check. Both now go by `since`, which is stricter, and is the very second that the wallet has proved.
- **Every step needs a since above the floor.** The model asked that only of an order's first. Then a step that was too old could enter after all, once another envelope had opened the order, and no node could call it dropped.
- **A stamp counts only above the floor.** Nodes keep different amounts below it, so anything else would split them.
- **The dearest m keys set the fee.** Otherwise swapping a passkey's signature for another key's would change it.
- **Revocations have a space of their own.** A hot key shares the account's IDs. So a thief who saw an `end` on its way could cancel that ID, again and again, for one fee each.

## The trie

| Option | Outcome |
|---|---|
| A node for each record | Two nodes of 96 bytes for a record of 33. Not built. |
| Leaves of up to 1,024 bytes | **Chosen.** A million records hold 44 bytes each, by `BenchmarkAdd` in `tx/trie`. |
| Keys by address | It adds 28 bytes to each record, and a proof needs the account anyway, to reach the annex. Keys go by the account's index. |

The trie never changes, like the table of orders, so undo, still copies and loans only copy a pointer. Its shape depends only on its records, so a verifier builds the part that it is shown with the node's own code.

Released verifiers know the whole annex, so the root is folded into the supply's hash. **The first sketch of that fold was unsound.** A node could pass the folded hash off as a plain one, and so prove that there are no lasting records at all. A folded hash now begins with eight fixed bytes, which a plain one must not.

A snapshot cuts the trie into chunks, which files of changes treat like spans of orders. Hashes cover sizes, so only one outline passes, and a peer can't stall a download with another cut. The outline comes only with the first piece, since it grows for ever. A chunk that has changed is written whole. That is simple, and wasteful once the trie is large: files of edits would cure it.

## How it was checked

| Check | Result |
|---|---|
| `internal/lab/txmodel`: the model's stories, on the real ledger, proofs and bytes | 1,000 of each of five kinds pass. |
| The same with each of 7 rules left out of the wallet | All fail, within 108 stories. |
| The same with each of 27 rules left out of the ledger's source (`-weaken-ledger`) | All fail, within 494 stories. |
| The ledger against `internal/lab/rules`, which another model wrote from the rules, with the trie's hashes spelled out again | The same entries and roots in 400 random walks, with undo, leaps and reloads |
| The last release's wallet, withdrawing from a chain with an open payroll | It is paid. Its `kestrel escrow` says that the books don't balance. |

The stories found no bug in the ledger. The unsound fold, the floor and the revocations were found by reasoning while the code was written.

## What it costs

Accounts take what they did. With 4 million, `BenchmarkSize` in `store` holds 278.5 MB after a start, before and after this work. Just after its blocks it held 359 to 381 MB before and 399 to 401 MB after, in three runs each; the cause of that was not found. A full table of orders holds the same.

The rest ran on an idle machine of 32 AMD EPYC cores, `3a79a525` and `76c16627` in turn, three times each.

| Plain payments | `3a79a525` | With transactions |
|---|---|---|
| `BenchmarkOrders/70k/fresh`, ns a payment | 403, 403, 403 | 401, 448, 373 |
| `BenchmarkOrders/600k/nonces`, ns a payment | 255, 272, 268 | 271, 278, 274 |
| `bench-100k`: a validator's CPU, µs a payment | 14.3, 13.8, 13.1 | 13.9, 13.5, 14.1 |
| Its steady p99, in seconds | 13.7, 2.8, 8.7 | 13.4, 3.0, 8.9 |
| Its reset wait, in seconds | 6.6, 2.2, 2.6 | 3.0, 4.1, 12.1 |

So plain payments cost the same CPU. Both builds missed that scenario's limits of 2 s in every run on that machine, for a reason that was not traced. The new build's reset waits were worse, and three runs so far apart can't say whether that is real.

`BenchmarkVoter` on one core gives a voter's CPU for each transfer, in µs:

| Plain order | Made ID | Caller's ID, dated | Lasting | Payroll of 100,000 rows |
|---|---|---|---|---|
| 6.6 to 7.0 | 10.1 to 11.1 | 11.0 to 11.3 | 11.0 to 11.4 | 0.84 to 0.90 |

**A transaction of one transfer costs 1.5 to 1.7 times a plain order, and misses the target of 1.25.** It has three entries to hash and store where an order has one, and its bytes besides.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

Every transaction's `since` must be above the table's floor, and above the since of its key's conversion. A dated order enters only if the table has no record of it from `since` on.

It pays `fee` for each unit of weight, and `opening_fee` for each new account, lasting order, imported record and grant. It does not enter if that is more than its `max_fee`. The same new things use [the ration of new accounts](../docs/payments.md#rations), except in a *revocation*, which is a step of the controller's that has only `end` and `control`. The fee can be paid from a hold that the transaction frees.

A *sponsor* is another account that signs the envelope too, and pays the fee. It signs by its controller, or under a grant that names no payee. Sponsoring bars plain payments from its account, as a lasting order does, so an account that has made any must migrate first.

A node keeps no transaction whose keyholders have no right to it. One whose sponsor or grant runs dry on its way has taken room for nothing. A validator that sees much of that spreads only a few transactions at a time for each sponsor or granting account, and more as those pay.

A thief signs in its victim's name, so a node gives one revocation of each account room however many of that account's orders wait, and sends it ahead of them.

A lasting order must name the present cutover, so none that was signed before a migration enters after it. `import` gives an order key a record in the state `old`, unless it has one. It enters after a migration too, since another old book may turn up. `migrate` enters only if it names the account's present count. It sets the cutover, and bars plain payments. Its signer vouches that every undated plain order in that count has been imported.

A paid order's record takes 33 bytes in a snapshot, and about 44 in memory, for ever. Ten a second take 10 GB a year, so a public chain should set `opening_fee`, and a fleet of workers should use dated orders. A snapshot of changes writes again each chunk of up to 768 KiB that has gained a record. So while lasting orders come from all sides, each snapshot writes nearly all of them.

An answer that a later block can change, such as that an order is unpaid, counts only on a proof from the anchor's present checkpoint. If a node is silent for 300 ms longer than usual, the loop begins at the next node too. It may do that ten times in a row, and then in one call of ten, so that a slow cluster meets no storm of retries. That limit does not apply to a node that has answered nothing while another has.
