# One identity for an order

## The problem

The ledger hashes the bytes of an ID or a payroll's name, and the last release signed what it was given. [The first fix](bugs/accented-name-pays-twice.md) signed the plain spelling, and looked the others up. Testers, who are models, then broke it in two rounds, with a dozen scripts. Paying, resuming, refreshing and three kinds of cancel each had their own cases, in each wallet.

The cases could not be completed. A lookup can't see a payment that is on its way, so two devices that were given the very same bytes could sign under two order keys, and the ledger let both in.

## Options

These were reasoned through. Only the first and the last were built.

| Option | Why not |
|---|---|
| Look the other spellings up | It is the first fix. |
| Sign as given, and look the others up | Equal bytes are safe again, but nobody can guess padding, so `"a "` and `"a"` stay two orders for good. |
| Refuse what is not plain | A Mac's file names are in NFD. |
| Void the given spelling, and pay the plain one | The void looks like a cancel, both to a repeat and to the last release, whose user would then pay under a new ID. |
| Forward the given spelling, and pay the plain one | Chosen. |

## The design

An order is its plain spelling. Any other that the caller gives, or the book has, is a *former* one, and must end in the ledger first. A payment ends it with a *forward*: an order's payment of 0 to the payer, with a reference of its own. A cancel ends it with a void. So the ledger decides the race with the last release, as it does any other. If the former spelling has ended in any other way, that is the order's outcome. The last release takes a forward for the ID's use on other terms, and pays nothing.

One function does this for every aim: `errand.identify` in Go, and `Wallet.#identify` in TypeScript. A cancel first notes every spelling in the book, so one that is cut short stays pending.

The next two paragraphs were [replaced](one-name-for-a-payroll.md). A payroll needs no forward, since it waits for [its seal](sealed-payrolls.md) anyway. It seals the name in the form that it was given, and then looks both forms up. The first to be begun wins, and a later run moves over with no stop. Only padding, which nobody can look up, is trimmed and stopped.

The first version sealed the plain name and always stopped the given one. A tester, a model, broke that in five ways within ten minutes. The worst was that the last release took the stop for a cancel, and its advice paid every row again. Keeping the given form removes the stop from ordinary use, and equal bytes are one series again.

## Costs and limits

- An ID that is not plain, or a payroll's name with padding, costs one more fee, and one more wait for finality. A payroll pays that on each run that has rows to sign. The command trims IDs, as its last release did, so padding costs nothing there.
- A plain ID with an accent is still only looked up in NFD. Forwarding that too would charge every such order. To the last release those were two orders.
- A pruned forward looks like a pruned payment, so a device without its book needs an archive.
- The last release takes the stop of a padded name for a cancel.
- Padding that only the last release was given can't be guessed without its book.
- If the last release's rows pay between the seal and the stop, the run fails, and the next takes that stop for a cancel.

The first version closed the old book's rows as cancelled once another device had stopped their spelling, so an unpaid payroll left `pending`. A tester's script showed that. The rows now move to the chosen name.
