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
| A replay of 2.5 million payments, in 863 orphans and in 87 | It ended 22.3 and 20.8 s after the holders' start, in one run each. |
| The anchor's log after one day and after two | A member held 27.0 MB both times, and a node 25.8. A joiner read 17.4 and 17.5 MB. A year was not run, since it takes 130 GB. |
| An idle devnet for 25 s, beside one with a block a second | Its disk grew by 376 KB against 361, and it took 3.1 s of CPU against 2.8, in one run each. |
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

## Offers or owners

A chain turned busy at one batch of 8,192 payments, and stayed so while its batches and the credit held came to three-quarters of that. Among 150 at 3,000 a second, one stall made it busy for good, and the typical wait to `final` rose from 510 to 644 ms. **Even the smallest run holds 64 of credit, so 150 owners always held enough.** It now counts the payments in runs, and where blocks are quick it goes by the payments of half a second.

The first guess was to keep offers up to 40,000 a second, since they had matched owners among 12. Among 150 at 25,000 a second, the typical wait and the p99 were 1,037 and 6,345 ms with offers, and 816 and 1,589 with owners. So the line is at 16,000 a second. Nothing between those rates was measured.

## Where it stands

These are among 12 validators in four sites, on an otherwise idle machine, with the work on the anchor and the votes in place.

| Load | p99 to `committed`, in seconds | Worst final wait |
|---|---|---|
| `calm-day` | 0.33, 0.34 | 0.45, 0.45 |
| 100,000 a second | 0.91 | 1.75, with the first seconds in it; 1.04 after them |
| The same with a block a second | 1.50 | 1.69 |

At 100,000 a second a node took 1.57 cores, against 1.30 with a block a second. A block took a quarter of a second, and the target of 0.7 s is missed.

## What was not taken

| Idea | Result |
|---|---|
| Sending even 64 payments as a part, ahead of the proposer's own execution | A fifth fewer bytes. The p99 to `committed` was the same, and the worst final wait was 0.42 and 0.49 s. |
| Machines that keep stalling give up their turns ([patch](alternatives/stalling-machines-stand-aside.patch)) | Among 150, most of the slowest blocks came from the tenth of the machines that were ever late. In the simulator, with 5 of 32 stalling for 200 to 400 ms, the slowest of 100 blocks took 270 ms against 303, since passing a turn over costs a hop too. With stalls of 300 to 550 ms it took 296 against 481. Longer stalls bring probation already, which leaves it a narrow band. It was not run on real machines. |
| Proposing on the prevote quorum of the height before | Not built. By reasoning it gains one vote's crossing, about 55 ms among 150. It needs a second slot in the signing record, and a head that is not committed. |
| The first node spreads | Not built. [Its copies](first-node-or-owner.md) cost checks, and at 100,000 a second the cores are what is short. |
