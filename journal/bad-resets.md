# Lost turns, power cuts and the fallback

[Cold joiners](cold-joiners.md) have their own entry. Each figure here is one run on a shared 32-core machine, with 80 ms
round trips. [performance.md](../docs/performance.md) has the repeated runs.

## A lost turn

With a region cut off on its own turn, the p99 was 3.59 s. A node's log showed 3.1 s between two commits:

| Part | Was | Now | Why |
|---|---|---|---|
| From the batch being due to the round's start | 0.57 s | 0.07 s | The round started a whole interval after the last commit, for a proposer with a slow clock. Such a proposer now has half a second and not a whole one. Others lose only slack. |
| The wait for a proposal | 1 s | 1 s | |
| The next proposer's wait for locks | 0.35 s | none | It waited for the wishes of the nodes that were cut off. A quorum of nil prevotes proves that no lock exists. |

The same scenario then gave 2.90 s, though payments had also begun to travel another way.

In a carry, or after an idle block, the proposer goes at once, yet the round still started a second late. So a hostile turn
after an idle block cost 3.1 s on real processes, which is over the bound of 2.5 s. The round now starts 0.7 s before an idle
block would be due, and after a fork block that is due in half a second. I first meant to start the round when the voter
itself saw that the tip could move. But a proposer that saw otherwise would send its idle block just as the voters gave up.

Lucky gaps had hidden some of this, so scenarios now wait for a turn. A proposer that hangs before the deadline is
seen to lag and costs only 0.4 s, so the scenario lets it sign the fork block first.

## A power cut

The guess was that loading the ledger was the cost. It took 1.25 s, inside the 1.5 s before the deadline, and all 2.58 million
payments were back 1.47 s after it. That run already had the anchor challenged beside the load, which saves the load's
time at a node whose view lags. Yet the live p99 was 10.3 s.

The cause was in the load generator. It held all resends to 2,000 a second, so that an overloaded cluster would not be offered
several times the stated rate. The 20,000 payments that had met a dead node trickled back under that cap, and later nonces waited behind
them. Separate wallets share no such budget. Payments whose node died or was not ready now keep only their own back-off. That
is more load on the cluster, but it shortens the figure, so figures for outages from before and after can't be compared.

The same cap explains the live p99 of 21 s in `crash-mid-rollback`. A run gave 22.6 s, with resends at exactly 2,000 a second
for 20 s after blocks had resumed. Without the cap it gave 14.4 s, and the scenario goes on killing nodes for 13 s.

### On 150 machines

With two cores each and a cold page cache, the wait was 9.8 s. Nodes loaded in 1.3 to 3.8 s, and the rolled-back payments were back
2.3 s after the deadline. But a node must also execute the 2.6 million carried payments before it can build on them. Half of the nodes
had caught up by 3.2 s, and the last by 7.3 s. Meanwhile each held every batch and voted, so its status looked ready. Two things followed.

| Seen | Cause | Change | Gain by itself, in the simulator (`replaying_test.go`) |
|---|---|---|---|
| Two rounds failed with no proposal, so the first fresh batch committed at 5.3 s. | Both proposers caught up only after their rounds had ended. | A status says that the ledger is replaying. Voters that are ready give such a proposer 400 ms. | The batch commits 0.6 s after the carried ones, and not 1.5 s. |
| Some hundreds of payments, and the busy senders' nonces behind them, waited exactly six blocks more. They set the p99. | The first nodes to be ready got the clients' backlog and spread it in runs. A node whose ledger is far behind drops runs, and an origin sends a run's leftovers again only after six blocks. | An origin spreads only when a quorum is not replaying. Until then it forwards to the proposer, which is repeated at each turn. | With the others replaying for 3 s, payments wait 3.2 s and not 7.8 s. |

I expected many failed rounds, but the logs show only two. The clients' record showed the rest: payments sent in the second before the cut
came back in one lump in the seventh fresh block. I first blamed the forwarding quota, but 650 payments at one of 150 simulated nodes
entered the next block. No log names a dropped run, so the second cause is inferred from the six blocks, which the simulator then gave too.

Eight nodes on one machine hardly show either cause, since they become ready together: single runs gave 3.57 s before, 3.85 s with the first change and 3.70 s with both. Neither change makes the replay itself shorter. A fresh batch needs a
quorum's ledgers, and on the 150 machines two-thirds had caught up only at 3.9 s, so the target of 4 s also needs a quicker load or replay.
I did not measure how much the receipt index takes from it.

The run with a cold third lost its rounds for another reason, which is not yet known. Their proposers were all joiners, and most came 12 s or more after the deadline.

## The fallback

Its blocks come one after another, with nothing sent ahead. So its roofline is one block's path: building, spreading and
checking at about 5 µs a payment, and 0.2 s of hops.

| | A block | Payments a second |
|---|---|---|
| Batches of up to 524,288, the new default | 5 s, with two or three failed rounds | about 25,000 |
| Batches of 131,072 | 1.3 s | 100,000 |
| And the owed payments ordered and indexed only when they are out of order | 0.87 s | 150,000 |

The last two rows had loads of 53 and 30 on the machine, so some of that gain is the machine's. The profile's figure
is firmer: ordering and indexing had been 28% of a node's time. What is left is about 4 s before the first batch, and that the
voters execute each batch only after its proposer has. Streaming the owed payments ahead would overlap the two, but parts don't keep their order yet.

### On separate machines

One run had 15 holders and 15 newcomers on two cores each, in three regions. The holders started 10.5 s after the deadline, and the last of 2.5 million payments was back 44 s after that. No receipt was lost. The run was stopped 6 s later, with 341 live payments still on their way.

A block of 131,072 took 2 s: about 0.55 s to build, 0.75 s for its 21 MB to cross the relays, 0.3 s to check and store, and 0.35 s of votes. Every voter already holds those payments, so naming them would save the second part, and streaming would overlap the first and third. Neither is built.

A try on 150 machines is void as a fallback. Its script stopped the newcomers before the checkpoint, so nobody who was up had a ledger. By their logs they committed idle blocks from 0.1 s after the deadline, but they answered no client until the holders were back, so the load's check reported that promise 5 was broken. The carry then ended 17 s after the holders' start.

## A region cut off, with owners

On 30 machines at 30,000 a second, cutting off 30% of the stake for 10 s gave a p99 of 3.67 s and a longest wait of 5.7 s. On 150 the longest was 6.8 s, and all were paid. The checks of that run, and of two of the three clients on 30, were stopped before they gave a p99. A payment whose owner is cut off waits 2 s for the next owner. Lost turns add to that.
