# Leads: wallet fixes

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

## Seen once, with no script

- **A payroll whose own name ends in `/rest` can't be corrected.** `wallet rest --name jan/rest` says that no row of `jan` has paid. By the code, a migration's `june/rest` gets `ErrOld`.
- **This build's `wallet sign` refuses 1d6938b0's proposal with no `--id`,** since its since is 5 s after its date. Boards should upgrade their proposers first.
- **A recurring `--id rent --placed OLD` can't be proposed at all.** That may be meant.
- **1d6938b0 can't pay a new link whose `--reference` is a number,** since it does not know the field `number`.
- **TypeScript's `awaitRequest` takes 6 s if one of four nodes is paused,** even for a request that has paid. `firstPages` waits for every node.
- **With no key file, `show ID --account A --grant G` calls a final capture "not paid so far"** once the grant has ended. Seen at 19730399.

## Only read

- `noteBeyondID` lets a paid checkout's ID, which the seller chooses, stand for another device's order or payroll of that name in `show` and `cancel`.
- `cancel key:…` ends only that name, so a correction can follow it.
- `wallet send` claims a withdrawal that was proposed with `--no-claim`.
- `pending` prints a checkout's ID with spaces and no quotes.
- A link that is made again after the upgrade, with the same ID and a numeric reference, has other terms than the first.

## Not tried

Migration on the real system, the new search for aliases, lying nodes against the checks of proofs, pruned nodes and archives, sponsors, passkeys, the Go library other than through the command, and grants or forced withdrawals under faults.

## The soak

`lib/lines-soak.mjs` races payrolls, corrections and cancels from the command and TypeScript on one key, under kills, pauses, cuts and resets. It checks that no row pays twice, that success means paid, and that nothing pays after a cancel. Two runs, with 241 payrolls and 7 resets, found nothing.
