# Transactions in a node

## The problem

A payment's path has about twenty steps, from the door to the archive, and each is built for 160 bytes. A transaction has from 200 bytes to 96 KiB. Half of all load is to be transactions, so they can't have a slow path of their own, and a second copy of the pool and the spreading would be 10,000 lines.

## The options

Only the first was built. The others were weighed by reading the code.

| Option | For | Against |
|---|---|---|
| **A pointer in `chain.Payment`.** A transaction is a *handle* that looks like the order or void it competes with. | Every lot, lineup, offer and run carries it with no change. Slots, rivals, rations and routing are an order's. | A payment is 168 bytes, and the collector scans slices of them. |
| A slice of attachments beside each slice of payments | Plain payments are untouched. | Every function that copies, filters or sorts payments must do the same to a second slice, and one that forgets loses bytes. |
| A handle of the spare kind | It can't be mistaken for an order. | Every test of a kind in the pool needs a third case. A handle that loses its bytes is a forgery in either design. |
| The bytes as further entries of the body | Storage, fetching, custody and the archive need nothing. | An entry carries about 80 bytes, so one transfer takes seven entries, each hashed, indexed and listed. |
| `[][]byte` in a batch | It is the plain way to write it. | A message holds 8,192 items in a list. |

So a batch has one more string of bytes, and each lead has the hash of its part. `VerifyContent` checks that before anything is parsed. Any peer can change those bytes, so a mismatch is a wrong copy and never an invalid batch.

The transaction's ID is its lead's ID, and postings are entries. So receipts, waits, proofs and both indexes take them as they take any entry. An index lists postings as sent from an address that nobody holds, which gave the route for postings the pages, cursors and archive of payments for nothing.

## Room

The design had batches and credit count *weight*, which is 1 for one transfer. But every bound on a message, a pool or a disk counts payments, and a transaction of weight 1 can have a thousand bytes of keys. So those count its *room*, the greatest of its weight, its entries and its bytes over 160. The price is that one transfer takes three places of `max_batch`.

A step of 1,000 transfers can be more than a small owner's whole credit, or than `max_batch`. It then goes alone in its run, and last in its batch.

## What it costs

These are from a devnet of four validators and a follower, with 100,000 accounts. The nodes and the load shared four cores of a busy machine, so they are rough.

The load sent 12,000 a second. Each figure is the five nodes' CPU time over 15 s, for one payment. The three kinds of run took turns.

| Load | Microseconds, in three runs |
|---|---|
| Plain orders, at `3a79a525` | 98, 113, 113 |
| Plain orders | 100, 118, 109 |
| Transactions with one transfer | 196, 215, 187 |

So the pointer costs plain orders nothing that shows here. Their peak rate was not measured.

**A transaction costs 1.7 to 2 times a plain order, and the aim was 1.25.** A signature that is checked in a batch is cheap, so the rest shows. In a profile of the validators, transactions took 15 s more than orders, and no one cause has a fifth of that:

| Cause | Seconds |
|---|---|
| Collecting garbage | 2.7 |
| Parsing, half of it hashing | 2.4 |
| Standings, for the door and the pool | 1.7 |
| Serving three rows, and not one, to the load | 1.3 |
| Making three entries and their IDs | 1.0 |
| History | 0.8 |
| Copying a draft's bytes as they grew, which is now done once | 0.7 |

A payroll of 100,000 rows to existing accounts was final 0.7 to 1.7 s after its signing began, in eight posts to validators. Two posts to the follower took 1.6 and 3.7 s. In the second, 21 steps came three blocks late. An upstream holds about 71 full steps from one follower until it has checked them, and the follower sends the rest again later. That fitted the numbers, but [the cause was another](thin-wallet.md#a-payroll).

## What went wrong

- **A signing with a short life hid one with a long life.** The pool keeps one signing for an order, and chose by `since`, because a plain order's expiry follows from that. A transaction has its own. The simulator lost the longer signing in 3 of 552 seeds, when the shorter expired. The pool now goes by expiry.
- **A waiting payment grew from 320 bytes to 328,** which the allocator rounds to 352. Two counters were narrowed.
- **A sound signature proves nothing about the payer,** since a transaction names its own keyholders. As a void, a stranger's cancel would have taken the place of the payer's order. A pool now holds only what the ledger calls authorized, and lets only a ready transaction displace another.
- **A payroll lost a step that a node had accepted,** in about 1 simulated seed of 250. A rival with other terms stood in for step 0, and step 1 then entered and closed the rival. "Whichever enters closes the other" holds only for orders of one step, so a step's slot now has its terms. A stand-in can also run out of money while its smaller rival could pay. That rival is then `given_up`, which ends its client's wait.
- **A cancelled payroll counted as paid,** when an owner reckoned the credit that it had wasted. The ledger now calls a beaten step stopped, like a stopped series' row.
- **A list whose last cell was cut short made its reader panic.** Two of its three callers checked the length. A fuzz test found that in four seconds.
- **A stamp has no entry.** History would have called a plain undated order open, while the table said that it was taken. The order's route now asks the table too.

## What has no proof

A dropped transaction has none. Its order's record or outcome is what a wallet needs, and that has one. Nor has the old ID of a transfer that a reset brought back under a new ID.
