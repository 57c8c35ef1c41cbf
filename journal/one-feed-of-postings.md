# One feed of postings

## The problem

A back office that wanted every payment had to walk blocks, then batches, and then apply a table of eleven kinds of row, of which five move no money. It also needed the accounts file, and the fee account's balance followed from no list at all. Transactions made that worse: a transfer borrows a deposit's kind, and a fee hides in a posting's `reference`.

## What a row is

| Option | For | Against |
|---|---|---|
| One row for each account that changes | `sum(change) group by account` | Three rows for a payment, and a cursor that needs a place within an entry |
| The batch's rows as they are | Nothing to build | The reader applies the table of kinds, and each new kind breaks it silently |
| **One row for each entry that moved money, with one rule for all kinds** | The cursors of all other lists work, and a new kind needs no new reader | A balance is a union of three columns |

The rule needs `held` and `freed` beside `amount`, since a payroll's later steps pay from a hold. With those, a transfer always takes from its payer's balance, and the step's charge gives that back. A paid entry of an unknown kind is an error, and every simulation now holds each batch's postings to its own model of the ledger, so a new kind can't be forgotten.

## Whom the reader believes

An account's list needs two witnesses, since nothing proves that a row is missing. The whole feed has no such gap: a batch's header fixes its body, and its parent fixes all before it. So the libraries read batches, check the last one against the anchor, and work out the postings with the node's own function. That is also cheaper than JSON, at 161 bytes an entry against about 480. Fees come from the proven rule book, which has a replay's restated fees too.

The first idea was a binary form of the postings themselves, compared between two nodes. It would have needed two archives, doubled the traffic, and proved less.

TypeScript's watchlist is a filter on the same reader. A copy of Go's would have sent a million addresses to two nodes and joined their lists. The filter costs the whole chain's bandwidth instead, which is 0.5 MB a second at 3,000 payments a second.

## The opening balances

They are in no batch, so the feed numbers them as batch 0, by their place in the accounts file. A node finds a place by an index of runs of 4,096, which it makes when first asked, on one core. A packed copy on disk would have been simpler to read, but would let any client make a validator write 8 GB. Each run is checked against the ledger root whenever it is read.

## What the tests found

The first test with a batch of over 2 MB in a `synctest` bubble crashed the process: the store's finalizer for spare bodies sent on a channel that the bubble owned. Any such test could have met that at random, so the spares now use a mutex.
