# Making the load honest

## The problem

The pool was tuned against one load, and that load was kind. Every overdraft asked for 2⁶², which a node rules out at a glance. Clients resent oldest first and never gave up, every payee had an account, and a scenario had one rate, so it could not ask whether the chain recovers.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to be just over a balance that moves | 1.1 times the *opening* balance. Ordinary payments average 5,000 against 10¹², so it takes 20 million to one wallet to make one good, and the check would then fail loudly. | Tracking balances. A payment must follow from its number alone, or the check could not rebuild pruned batches. |
| How to have richer payers, when all open alike | The first 1,000 payments are gifts to them. | Using the busy payees: opening accounts would soon make them the poorer. |
| How to judge "in order of age" | How much younger an opening was that paid first. | A limit on the wait, which depends on the ration's rate. A p99 is diluted by the 65,536 that open at once, so the expectation takes the worst. |
| When a chain has recovered | The first second with a p99 within 2 s, if all later payments together have one too. | Every later second: one slow block would restart the clock. |
| Finding the payment that `send_first` names | A map of unpaid payments, filled only once a node names a nonce. | Links between a sender's payments, which cost every healthy run. |

A bulk answer grouped refusals by code, so it would have given every sender the first one's `send_first`. It now groups by both.

## What it shows on the old path

The pool was that of `d42cbc8`. Each figure is one run on a shared machine.

| Scenario | Result |
|---|---|
| `burst` | No recovery in 55 s. The longest wait was 65 s. |
| `overload-one-sender` | About 300 a second of 20,000 |
| `overload-abandoned` | The longest wait passed 100 s, with no refusal. |
| `overload-new-accounts` | Ordinary payers were overtaken by openings 14 s younger. |

**A wrong guess.** Retrying in any order was expected to collapse the old pool by itself. It takes long chains for each sender too. With 40,000 a second offered and batches of 20,000, these committed a second from 40 to 60 s:

| Wallets | Resends a second | Committed |
|--:|--:|--:|
| 400,000 | 80,000 | 20,000 |
| 100,000 | 80,000 | 11,500 |
| 100,000 | 20,000 | 5,200 |
| 10,000 | 80,000 | 700 |

`overload-any-order` is the second row.

## Cost

Offering 134,000 a second took 0.8 core, with some resends. Two-thirds of that is signing, at 2.6 µs a payment. Three 8-core clients have ample room for 400,000, so nothing was tuned.
