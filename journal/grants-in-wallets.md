# Grants in wallets

## The problem

The ledger had controllers, grants, holds and sponsors, and nothing used them. A new user who tried a treasury, a hold, a subscription, a consumer's wallet and a checkout gave up on four. The wallet had just lost its book, and had to stay that thin.

## Choices

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where a shared account's address comes from | One Ed25519 key, and then `control` | The hash of the keyholders. Wallets refuse a payee that is no point of the main subgroup, which catches 15 slips in 16, and so they would refuse 15 such addresses in 16. Each device would also have to store the keyholders, which the ledger lists only after a `control`. |
| How a call becomes a proposal | Any call that lacks signatures fails with the proposal as its error. | A `Draft` twin of each call. There are nine calls that sign. |
| What names a grant | The ID of the order that made it | Its key alone, which a customer would have to copy to the merchant |
| An order's space | The caller gives the payee. | Reading it from the grant. A capture ends its grant, so a repeat could no longer find its own record. |
| A revocation's ID | Random, and done once a proof shows the grant gone | One that follows from the grant. Whoever once held the controller's key could have cancelled it beforehand. |
| A capture's ID | The merchant's own | One that follows from the hold, for the same reason. A payer can still cancel an ID that it guesses, and the merchant then takes another. |
| Approvals that take hours | `--at`, for one later window | Signing 72 windows for a day. A passkey or a device would be asked 72 times. This was only reasoned. |
| The test of new keys | They sign the proposal too. | A second file, with a step of its own |

A second reading of the design found that one signature counts for every role of its key. A sponsor that signs whatever it is sent could so be made to approve a handover. `Approve` now refuses that.

## Wrong guesses

**That the nodes' refusal would be enough for a limit.** The loser of a race for a limit had been taken by one node, which then said only that it waits, so the wallet sat out its whole timeout. The wallet now reads from its proof that the amount no longer fits. A loser that lacks only its fee still waits.

**That an emptied sponsor wastes one transaction at each owner,** as the design said. An owner's guard against waste counted by payer, and never held a cancel back. A sponsor can stand behind any number of empty payers, and a cancel under a grant costs its payer's balance nothing. In `TestABackerThatFailsWastesNoMoreThanAPayerCan`, each round has 200 transactions and costs its author a few fees. Without the mend, a wary owner spread all of them again:

| Room wasted in the second round, in plain payments | Before | Now at most |
|---|--:|--:|
| A sponsor of many payers | 800 | 32 |
| A sponsor of cancels | 600 | 32 |
| A grant with one fee left | 400 | 32 |

The guard now counts by the account that backs the fee too. The first round is still wasted, once a minute at most, as for a payer that empties its own account. Reading each backer's balance at the cut would have stopped an underfunded sponsor, and not one that empties its account afterwards.

**That a revocation is an order like any other.** A thief signs in its victim's name, and so filled that payer's share of the pool, after which the revocation was refused as overloaded. One revocation of each payer now has room, goes first, and needs no ration. A revocation that also makes a new grant is still an ordinary order.

## How it is judged

The ledger's own test of a grant's promise watches only the transactions that enter. It fails under each of six weaker rules: a grant's end or a hold's read from the wrong end of the window, no fee or no sponsor's fee in the limit, a key that ends another grant, and a period that comes back.

One run of `scenarios/grants.toml` had 188 races. In 102 the revocation came among the thief's payments, and the reset rolled 12 captures back.
