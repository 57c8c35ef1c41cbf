# A block as soon as payments wait

**Problem.** A payment waited half a second for the next block, on average, where the distances need a seventh of a second for the whole block. A `block_interval` of `0s` was legal, but such a chain made empty blocks as fast as it could. And many limits counted blocks where they meant seconds.

## The least interval

| Default | For | Against |
|---|---|---|
| `0s` | It adds nothing. | A chain in one site makes a hundred blocks a second under any load, and no count of blocks has a bound in time. |
| **`100ms`** | It bounds every cost of a block at ten a second. | A chain in one site waits 50 ms on average. |

Among 12 validators in four sites at 3,000 payments a second, the p50 and p99 to `committed` were 0.21 and 0.30 s, and then 0.21 and 0.31, with 100 ms. With no interval they were 0.22 and 0.31, and then 0.21 and 0.30. A block took 130 ms either way, so the interval costs nothing there.

## Resting

The voters can't see whether payments wait, and yet their timers must start at some time.

- **Timers that always count from the idle beat** would add a second to every lost proposer under load.
- **Timers that start when a voter has a payment** let a client fail an honest proposer's round, by showing the others what can't enter.
- **We go by the last batch.** After one with payments the next block is due at once, and after an empty one in a second. The proposer may always go sooner. One empty block trails each burst, and that is the price.

A resting proposer can't wake for any offer. Every turn is offered all that waits, so one payment behind a gap would keep the chain at full pace for an hour. It lines the offers up as for a batch, and wakes only if one could enter. In the simulator an idle chain makes the same 30 blocks in 30 s as at an interval of a second, with under 5% more messages.

An earlier build would take a resting proposer for hung, so chains rest only under protocol 8.

## What was counted in blocks

| Limit | Now |
|---|---|
| In step (`Slack`), live, level after a cut, stranded, fed by an upstream, too far behind for runs, a bundle's height, the warnings | Seconds, times the *tempo* |
| `snapshot_every` | Seconds by the batches' dates, so that all nodes still choose the same block. It counts batches while dates stand still, and on a chain of a second or more. |
| Commits in one answer | 256, from 32 |
| Events kept for streams | 65,536, from 16,384, which would have lasted 14 minutes |
| Blocks held for an archive | 500,000, from 100,000 |
| Rations, credit's debts, fees, the replay's pause, a client's readiness, summaries | Unchanged. They already had a time. |
| `DrawSpan`, the cursor's rest, the doubtful heights after a start, `tipsApart`, `HeightsStreamed` | Unchanged. They are arguments about turns. |
| The ledger's and history's recent batches | Unchanged. They bound bytes, and a miss costs only a read. |

The tempo is the number of batches in a second, over the last two. Two other ways were weighed. **The rule's own rate** is a constant, but at the highest loads a batch takes a second whatever the rule says, and a node 20 s behind would then be in step. **The node's own clock** reads thousands while it catches up.
The first version fell to 1 when one proposer dated a batch 10 s ahead, and every peer then seemed to trail. A second reader found that by reasoning. It now falls by one in two batches.

## What ten blocks a second did

| Case | Result |
|---|---|
| A reset of 8,851 blocks, among four real processes | The reset wait was 0.40 s, in one run on shared cores. |
| A reset of 2,500, simulated in four sites | A fresh batch was final 0.4 s after the deadline. |
| A validator that missed those 2,500 | It held them all and voted after 2.2 s. |
| A retained block | About 1.4 KB of a node's memory |

**One cost did grow.** Each move of the ledger's head walked from the tip down to the final state, to see that it descended from that. With 2,500 blocks unanchored the walks took 45% of the simulator's time, and an hour without the anchor is 36,000. The store now remembers its last few answers.

The guess was that carries would break, since they walk lists of batches. They did not. Five scenarios did fail while three shared four cores, and each passed by itself: a small cluster now takes two to three cores.

## A busy chain's beats

A payment waited up to 100 ms for its node's beat, and as long for its owner's. These are single runs among 12 validators in four sites at 25,000 a second, on 16 cores. Waits are the p50 and p99 to `committed`.

| Way | Waits, in seconds | Cores for each node |
|---|---|---|
| Offers | 0.35, 0.50 | 0.52 |
| Owners, with beats of 100 ms | 0.37, 0.51 | 0.54 |
| Beats of 50 ms | **0.31, 0.45** | 0.58 |
| And one run for each block, at the prevote | 0.34, 0.53 | 0.54 |
| The same, at the proposal | 0.34, 0.54 | 0.55 |

At 50,000 a second offers collapsed, at 1.21 and 3.35, and owners took 0.40 and 0.65. At 100,000 the 16 cores were full, and the runs showed nothing.

A run is a packet to every node, and [that is what a large set can't afford](cost-of-a-message.md). Among 32 simulated validators, one run for each block halved the runs, from 1,662 to 865, and the p99 rose from 390 to 460 ms. So only large sets do that.
A proposer also waited up to 250 ms for its checks of runs, which the logs of 150 machines showed it doing. That made sense when the next batch was a second away. It now waits a quarter of the interval.
