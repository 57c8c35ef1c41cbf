# The Go wallet on transactions

## The problem

The wallet built payrolls, names and cancels out of plain payments, with a book, seals, rounds and guesses of dates. `client/` had 13,000 lines, and an ID could still pay twice with another date. [The ledger](transactions-in-the-ledger.md) now decides all of that, so the wallet only has to ask it. [The manual](../docs/transactions.md#the-wallets-loop) has the loop, and [wallet-stories](wallet-stories.md) what became of the old bugs.

## Two calls

The node's routes took up to five calls for a dated order: its records, its table, its stamp, the post, and the proof. Their answers could also be of different blocks. A wallet that saw no record at one block and its own stamp at the next would say `ErrKeyReused` of an order that had paid.

So `/records` now proves all three after one batch, and a post can bring its proof. We thought of asking for the stamp only after a node refuses `id_taken`. But a node that lags would take the bytes, and they could enter once a busy table has forgotten the stamp. A made ID needs no look at all, since its date is a safe `since`. We left that saving of one round trip, to keep one loop.

## Going round a silent node

A post is silent until its outcome comes, so 300 ms of silence would double nearly every payment. A 1xx answer could show that the node lives, but browsers can't see one. So the wallet learns how long each kind of call takes, and waits 300 ms longer. A whole attempt begins beside the silent one, and the two share one signing.

The first version went on with whichever node had won. A node that takes transactions and passes none on wins too, with the next node's work, so every later payment took 1.0 to 1.1 s of simulated time. Later calls now start at the node that was asked last, and take under 0.3 s.

A signing is kept from node to node, so a key in a device is asked once. If it were simply dropped when a node calls it spent, a liar with a stale proof could supply the next one for ever. So the node that finds it spent gets a new one, from its own proof.

## A payroll

| Seconds for 100,000 rows, three alternating runs on eight quiet cores | With a book | Now |
|---|--:|--:|
| Go, until final | 4.8 to 6.0 | 0.67 to 0.78 |
| The command line | 6.5 to 7.2 | 1.8 |
| The statement, in Go | 2.8 to 3.6 | 4.4 to 4.7 |

Through a follower it first took 3.1 to 4.1 s, on four busy cores. We made two wrong guesses:

| Change | Seconds |
|---|--:|
| Four times the room in the upstream's inbox | 3.7, 3.9 |
| The follower hands on at each block, and not only at each beat | 3.1, 3.2 |
| The follower's pace keeps to a quarter of its pool | 1.3, 1.6, 3.6 |
| The wallet keeps at most 64 steps waiting | 1.3, 1.5, 1.5 |

A trace showed the cause. The upstream's pool refused all after the 85th step, since it keeps room for its own clients, and the follower sends a refused payment again only once it is overdue. The pace failed now and then because each block renews it, whatever that block has paid. The last change was kept, and takes 0.7 s on the quiet cores. An upstream that told its follower what it refuses would help other senders too.

## What it gave up

- A step can't shrink. It passes an uplink of 64 kbit/s, but no gateway that takes under 150 KB.
- The library no longer compares a payroll with payments by hand.
- An account that transacts can't have its list proved whole by its balance and count, since one posting counts for a transfer that a liar may hide. It needs a second node, or the batches.

## The tests were seen to fail

We broke the wallet in 16 ways, such as a `since` from the clock, a stale proof that counts, or another order's proof. The tests caught 14. The other two let a commit end an order, or pass for final, and each now has a story. The seeded races alone caught the `since` from the clock.

## Times that the manual leaves out

The set-up is that of [the timings](../docs/api-timings.md#wallets). The second table has the middle median and the worst time of three runs of `go run ./bench/timings -jobs`, on 32 cores.

| Seconds, for 100,000 rows to existing accounts | The command line | Go |
|---|--:|--:|
| Until all rows are final | 1.8 | 0.67 to 0.78 |
| The same, through a follower | | 0.68 to 0.72 |
| The key's next payroll | 2.1 to 2.4 | |
| A payroll whose addresses have no checksums | 2.4 to 2.8 | |
| A repeat of a payroll that has paid | | 0.07 to 0.08 |
| The statement | 4.8 to 5.4 | 4.4 to 4.7 |
| One more payment, with or without a date | 0.05 to 0.10 | |

| ms until final: median (worst) | The command line | Go |
|---|--:|--:|
| A payment with one key, to compare | 101 (219) | 100 (211) |
| Hand an account to two keys | 99 (100) | 98 (99) |
| Propose, approve twice and send | 199 (298) | 100 (109) |
| Make a hold | 100 (106) | 100 (107) |
| Capture it | 100 (105) | 99 (111) |
| Subscribe | 100 (104) | 100 (108) |
| Pull, with a sponsor | 100 (105) | 99 (111) |
| Revoke | 100 (106) | 99 (112) |
| Request, pay and await | 201 (274) | 99 (130) |

| Seconds, in Node 20 | |
|---|--:|
| One payment, until it is final | 0.10 |
| A payroll of 100,000 rows, until all are final | 1.6 to 1.9 |
| The same again, once it has paid | 1.1 to 1.3 |
| The same, if no payee has an account and [the ration](../docs/payments.md#rations) is lifted | 7.0 to 9.2 |
| All pages of `history` for those rows | 7.3 to 8.6 |
