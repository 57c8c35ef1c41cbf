# The Go wallet on orders

## The problem

The wallet paid by nonce, so the ledger could not know that two payments were one debt. The wallet guessed: it surveyed every node, held orders that were like unknown payments, recalled its own with voids, and kept gaps open. Most of the wallet's bugs were in those guesses, and five cases stayed open. A lost book or a second device paid twice, a large cancel lost, a resume voided a payroll, and short commands never got through.

## The design

The ledger now pays an order once, provided that nobody signs it from a second after its first record. So the wallet has one rule: **it signs only from a clear second.** That is the order's date, or the second of an anchored batch up to which it has proved that the order has no record and no stop. A node's word only ever sends the wallet to fetch such a proof, or on to the next node.

| Part | Files | Job |
|---|---|---|
| The book | `entry`, `register`, `former`, `book`, `learning`, `plan` | Facts, and what follows from them. It has no clock and no network. |
| Proofs | `orderproofs`, `keeper` | Fill the book from one node. They sign nothing. |
| The key | `teller` | Clocks, and the conversion |
| Calls | `errand`, `payrun`, `cancel` | One order, a payroll's rows, a stop |

## Choices

**Undated orders.** Reading all history for each would fail on pruned nodes, and trusting the book would fail on an old copy. So the book has a horizon, before which it has every record. A table proof moves the horizon on. If the table has forgotten, the account's count of payments does. A payment that was only seen committed is closed later by the anchor's checkpoint, so a weekly payer needs no node's history. A command that is killed while its payment goes through leaves one payment that the book can't name. Once nodes prune it, only an archive or a waiver helps, since a second device's payment would look the same.

**A row's terms are in its ID.** A table record has no terms, but then needs none, and one proof closes a whole payroll. A single order's ID can't hold its terms, or other terms would be a new order. So a single order that the table calls paid still needs its block, and is `unverified` without.

**A row that failed or was stopped** is still owed, but the ledger never takes an order twice. Its next attempt follows from anchored records alone, so all devices walk the same chain. A counter in the book would have let two books pay two attempts.

**Corrections keep the payroll's name.** `--repeated skip` used to pair rows with another payroll's by likeness. That ruling lived only in the book, so a lost book would have paid the skipped rows. A void for each would have made it a fact, at one fee a row. Under one name the rows match by exact ID, at no cost.

**A cancel that is repeated stops the next round too,** for another fee, since another device may have gone on with the payroll. A cancel that resumes its own stop [does so once](bugs/repeated-cancel-rests-on-an-old-stop.md), and after that only if the ledger shows that round.

## Measured

A payroll of 20,000 rows, to final, on a devnet of four validators on a busy shared machine. The two wallets ran alternately, three times each.

| | By nonce (`10d83d2`) | By orders |
|---|---|---|
| Wall time, s | 8.73, 8.05, 7.97 | 7.94, 7.88, 7.96 |
| The wallet's CPU, s | 10.5, 11.3, 10.6 | 5.2, 4.8, 4.9 |
| Peak memory, MB | 223, 227, 225 | 143, 143, 130 |
| The book, MB | 20 | 31 |

With a lost book, the same payroll was shown paid in 1.8 s. `payout-workers` paid 10,000 orders once each, by 24,954 calls, through 145 crashes and a reset that rolled back 4,667 of them.

## Wrong guesses

- **The wallet did not shrink by a third.** Its own files went from 4,370 lines to 3,899, which is 11% fewer, and its commands from 1,533 to 1,541. The guessing is gone. In its place came the register and its count, which undated IDs need, and the reading and comparing of three releases' nonce payments. A wallet with only dated orders would need neither.
- The model's first 24 seeds passed at once. It took 400 to find [the conversion that a proof leaves out](bugs/proof-leaves-out-the-conversion.md), and 1,500 to find a cancel that called a paid order cancelled. Of five faults that were put in on purpose, it caught four. The fifth, a stop from beyond the last proof, now has a test of its own.
- The scenario first demanded more rolled-back payments than the load alone makes, but that figure counts only the load's. The workers now count their own.
