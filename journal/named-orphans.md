# The fallback names its orphans

## The problem

Re-including 2.6 million payments took 44 s from a holder's return, against a target of 13 s. Each of 20 blocks was built by its proposer, sent as 21 MB to voters that already held it, and then executed and compared with the pool, one step after another.

## The roofline

A node that lacks the orphans pays what any member of a large set pays for a payment, which was 4.1 µs when last measured. For 2.66 million that is 10.9 core-seconds, or 5.5 s on two cores. A holder skips the signatures, which are half of that. The holder's start takes 1.5 to 3 s more, and sending the orphans once takes 3.4 s at 1 Gbit/s, beside the rest. So the floor is about 8 s with two cores a node. Three nodes that share four cores need 27 core-seconds, so their floor is about 9.5 s before the load generator's share.

## The options

| Option | Why it lost or won |
|---|---|
| A proposal says "the next N owed" | Not built. Nodes' lists differ after a hole, or with two forks' orphans, and a voter could not tell a wrong list from a short one. |
| A proposal with no body, which voters rebuild | Not built. Voters would start only when the proposer had finished. |
| **A part names orphans by their hashes** | A hash means the same everywhere, and all execute at once. A part is only a cache, so voting is unchanged. It needs protocol 6. |

A proposer names only what a quorum has reported as read, and sends a whole body after a failed round.

## What was measured

All runs are `bench/scenarios/reset-fallback-small.toml`: three nodes, the anchor and the load on four cores of a shared machine, whose load average was 30 to 50 when read. The new build's runs ended 25 s sooner, after the replay. The promises held in each. The figure is the time from the holder's start to the last payment's commit.

| Taken alternately | 1 | 2 | 3 |
|---|---|---|---|
| `e4c9d777` | 27.6 s | 27.3 s | 26.2 s |
| All the changes below, with other work on the pool and snapshots | 17.8 s | 15.6 s | 13.9 s |

**The target is missed on these cores.** In a profiled run they were 88% busy, and a fetching node spent about 5.4 µs a payment, a third of it on signatures. The seven-node benchmark was not run. `scenarios/fallback.toml`, with seven nodes on the same four cores and other tests beside it, took 85 s before and 26 s after, in one run each.

Each step was run once, with debug logs. The first row shows how far the machine's other load moves a figure.

| Step | Time | What the profile or log showed |
|---|---|---|
| `e4c9d777`, while the machine was busier | 42.8 s | Rounds failed while proposers built batches. |
| Name orphans. A batch that is the first owed payments needs no further comparison. | 22.3 s | Lining up the owed payments took 1 µs each on the Ledger lane, ahead of the next batch. |
| Read orphans beside that lane, keep the line across a batch, and hurry the last batch | 15.8 s; 16.8 s on a later tree | The pause after most commits fell from over 100 ms to about 30 ms. |
| Overlap the line's cache misses | Within the noise | `BenchmarkOwedLine` fell from 389, 446 and 551 ns a payment to 319, 194 and 274. |

With one newcomer, which then had 1.7 cores and was a quorum by itself, the third row's build took 13.6 s.

## What is left

- A holder's turn is often wasted on a busy machine: it trails, and proposes an idle block or a small body.
- Followers hold no orphans, and still get whole bodies.
- A holder offers nothing until it has loaded its ledger and caught up.
