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

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

- **Senders.** Each client machine has its own senders. A fifth of its payments come from 1,000 busy wallets, and about 2% from the busiest. So with three machines, 3,000 are busy and the busiest sends 0.7% of all. A fifth of all payments go to 1,000 busy payees. One pair of nonces in 50 is swapped.
- **Orders.** With `--orders PERCENT`, that share of the senders pays by [orders](../docs/orders.md), half of them in a series, and one in 25 of their payments is a void or a stop. A row or stop that meets another series' stop with the same short hash is signed again from after that. An order that lapses is renewed from an anchored proof, and its wait still counts from when it was first due.
- **Transactions.** With `--transactions SHARE`, from 0 to 1, that share of the senders pays by [transactions](../docs/transactions.md) of one transfer, which count as any other payment. The first part also does [ten jobs a second](../docs/scenarios.md#the-file), which the check judges and no figure counts.
- **Resending.** A payment goes to another node after a refusal, when its node is gone, or when it is late. As in the wallet library, it is late 300 ms after a commit usually comes, within a budget for each of 1,024 programs, and otherwise after 2 s. A node that leaves posts unanswered while others answer is avoided, and leaving it takes no budget. Once commits take over 1.7 s, a payment that a node holds is copied only when others have passed it. Nothing is resent while no node is up, and another stream of events is opened whenever news is 300 ms late. The oldest go first, and a 429's advice is obeyed.

`--drill BLOCKS` spreads the nodes' views of the anchor from 0 to `--lag`, and makes the anchor lose all proofs. It then registers a join, a leave and new stakes (or only a stake, in a set of up to four with no standby), timed so that the deadline discards `BLOCKS`, and lets proofs through as the fork rises. No node stands behind the keys of a `--flood`, so keep real stakes large or the set full.

A large chain takes minutes to start. So run `bench/machine ready` before the load, and give all machines the same `START`. With `START` set, `bench/machine lose-leader 100` on each of the anchor's hosts freezes its leader 100 s into the load. `bench/scenarios/national.toml` is such a run on one machine, which needs about 80 GB of memory for it.

For a third of the stake that starts empty, set `COLD=1`, send the load only to the validators, and give it `--drill` and `--newcomers 37`. The standbys then start when the anchor requires the new fork.

To play `rate-600k` on 50 machines, set `TESTNET='--max-batch 1048576'`, and give the load `--rate 600000 --orders 50 --drill 10 --hold-at 50s`. Each node then writes about 115 MB a second, and sends and receives about 450 Mbit.

`go run ./bench/callers` plays 150 validators' calls at three real members of the anchor, with no chain behind them. It prints the wait from a commit to `final`, each member's cores, and the elections. Its flags add faults, stalls and starved cores.

`excused`: When the test withheld proofs, a quorum of validators or a majority of the anchor. A node counts as down throughout a `crash-loop`. For the two figures above, a wait that outlasts such an outage starts again at its end. The wait before the outage counts if it was longer.

`final_receipts`: How many sampled receipts were `verified`. `behind` is how much later those wallets heard `final` from one node than the clients did from the first of three.

`growth`: In a load of 10 minutes or more, how far the worst node's peaks of memory and disk in the last third lay above its peaks in the middle third. The disk is the whole volume. `kestrel check --max-growth` limits it.

The report's `unchecked` list names what the evidence could not show. The anchor's signatures, expiry times and the fee account's balance are never checked. Batches that nodes have pruned are rebuilt from `load.rec.chain`, and used only if their payments have the IDs that a node listed.
