# Trying to pay twice

The wallets and the migration were rewritten on transactions. A tester that had written none of it then tried to make a debt pay twice. The tester was a model.

## The trial

[The trial](../internal/lab/openbug/testdata/payers/soak/README.md) starts five nodes and an anchor at `3a79a525`, and rolls them to protocol 8 while payments go on. Four nodes prune at once, one is an archive, and the table holds 4,096 orders. It keeps its own list of debts, and gives each a reference of its own.

- **Wallets.** The last release's commands, today's, the Go library and the TypeScript library share each of two keys. Today's three share a third key, which has no past. Every call is a new process, with one of two books or none.
- **Debts.** Made, dated and undated IDs, padded and in NFD; commands with no ID; cancels that race payments; payrolls of both releases, of which a gateway passes on only half; two corrections at once; migrations that race and are killed.
- **Faults.** Three calls in ten have a kill timed for their first 1.2 or 1.5 s. Nodes and the anchor are killed. Some resets carry, and in others the validators die with blocks that nobody else has, and return for a replay. Gateways lose answers. One of the three lies with old or other answers, missing parts, changed transactions and false refusals, and posts what it was given again at any later time.
- **Judging.** Once the faults end, every order is asked for again, and must end. The archive's rows must add up to the payees' balances, and have each debt at most once. They must also agree with each answer of paid or cancelled.

| Run | Debts | Paid | Calls | Wallets killed | Resets | Lies | Answers checked | Wrong |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The one run, before the fixes below | 72,188 | 67,864 | 1,488 | 151 | 7 | 2,752 | 231,296 | 0 |

Nearly all of those debts are rows. It had 286 single orders, 25 old payrolls and 44 new ones. **It could not pay anything twice.** It left out payments by nonce, withdrawals, opening fees, and anything that takes a day.

## What reading found

The trial follows the guides. Each of these lies off that path, and has a test or a script that failed first.

| Fault | Harm |
|---|---|
| [An old payroll was called unpaid](bugs/old-payroll-is-called-unpaid.md), or cancelled with no row paid | The advice paid it again. |
| [`migrate --rest` listed rows that had paid](bugs/rest-of-an-old-payroll-lists-paid-rows.md), in three ways | The advice paid them again. |
| [Waived nonces passed for known](bugs/waived-nonces-pass-for-known.md) | Another device's IDs paid again, with no warning. |
| [Go and Node spelled some IDs differently](bugs/go-and-node-spell-an-id-differently.md) | Each would pay once. |
| No wallet closed the gap before a key's revoked payments, though the manual said so | The key was locked out until those expired. |

The last was two old bugs that had come back. Their scripts showed it, when the scripts that drive a wallet were run again. The stories' map had named tests for them that told nothing of a gap.

Our first fix for a gap at nonce 0 looked for the revoked payments at `/unanchored`. It passed against a stand-in and failed on real nodes, since only a node that had those blocks lists them. The wallet now goes by the receipt of the transaction that waits.

## The audit

One of the audit's keys now pays by nonce, converts and migrates before it makes lasting orders. In one run of 400 s with ten resets, its ledger agreed with every batch. That run failed on coverage, since it was short, and on moments of finality, which it read at a member that lagged. It was not repeated after that reading was mended.

## Left as it is

- TypeScript's wallet closes no gap, and waits until the revoked payments expire.
- Two refusals end a call even if they differ, so the error can be a liar's. An honest node has refused too.
- A sheet that is corrected after its first step is a second payroll, `NAME/rest`, which a cancel of `NAME` does not end.
