# Migration, and commands with no book

## The problem

Wallets now sign only transactions, and the ledger keeps an undated order for ever. It has no such record of what plain payments paid. Without one, every old invoice and payroll would pay again at its first repeat. Six releases left three kinds of book in Go alone, and a payment by nonce names no ID at all.

## Why the list is whole

An account counts its plain payments, and its transactions' records and transfers. `internal/migrate` gathers anchored facts from the books, history and the table, and counts each once: a record by its key and second, a nonce by its number, a transaction by its ID. If they are as many as the count, and the count stood still during the reading, they are all. `migrate` names that count, so a later plain payment keeps it out.

A transaction's records look just like plain ones in the table and in an old book. Importing a stamp would take an ID such as `rent` for ever, and skipping a plain record would pay it again. So a record counts as a transaction's only if that transaction is proved, at one call each.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Adding up the postings' counts | A record that the table shows too would count twice, and could hide a missing one. |
| The old books' horizons and counts | A waiver added what it had never seen. The records themselves are counted instead. |
| Matching IDs to payments by nonce by their salt | 21 bits match by chance, and need the ID first. The command stops for a payment that no book owns, and a book's unpaid order that is like one gets a record with no terms. |
| Reading TypeScript's stores in Go | Four more formats. That library exports one. |

## Wrong guesses

A model that had not written the code reviewed the design and the first version, and found these by reasoning.

- **"No fact needs a date, since `migrate` checks the count."** That holds for the migration, but `--rest` and `--show` send no `migrate`. Three new transfers during the reading would have hidden three pruned rows, and the rest would have paid them again. The reading now repeats until the count stands still.
- **"All books come before the migration."** The ledger refused imports after it, so a second device's book could not be added. Cancelling its IDs would have called paid debts cancelled. The ledger now takes an import at any cutover.
- **"A book's list of compared nonces is knowledge."** Format 4 also listed the waived ones. A payment that history proves must now have an order in some book.
- **"A row that nothing shows is unpaid, on the payer's word."** With `--trust-book` and a gap, only a row that a book has as unsent is.

A test found one more: a payroll whose first step was only committed took its own rows for another payroll's. The command now waits until like transfers are final, and looks again.

## The rest of an old payroll

The old wallet needed seals, labels, memos and notes to tell which cancels had been undone. `--rest` keeps one rule: a stop is a cancel unless the next round, or the plain spelling, was sealed before it. It leaves out every row that a cancel has ever covered, and names those. That can ask a person to add rows, and can't pay one after its cancel.

## What the commands keep

The design gave the record one job, which is to let an equal command take up a killed one's ID. Three old stories needed a little more, and none lets the record decide what has paid:

- A cancel of a mistyped ID would now take that ID for ever, and seem to have worked. So every unfinished order has a note, which also gives a cancel its date.
- A sheet under a second name pays twice, and a busy node keeps about an hour of history. So the last 24 payrolls keep 12 bytes for each row.
- A monthly script always passes `--repeated pay`, even with a slip in the name. So that flag does not cover a payroll that may still pay.

`--besides` went at first, and such a script then paid a wage that had been paid by hand. [It is back](bugs/thin-wallet-forgets-payments-by-hand.md), with notes of the last 1,000 single orders.

## Tests

`TestNoDebtOfAnyReleasePaysAgain` builds all six releases, and runs their wallets against today's nodes: orders that ended in every way, half-paid and cancelled payrolls, a second device, nodes with no history, and a wallet that pays on while one migration is killed and two race.
