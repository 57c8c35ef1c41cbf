# Quick blocks at busy rates

**Problem.** Among 150 validators of 2 cores, at 25,000 a second with half transactions, the slowest 1% of payments were final after 3.1 s. The target is 1 s, on 4 cores. This entry reads [that run's](where-the-time-goes.md#with-fast-blocks) logs block by block. None of the steps below has been measured among 150.

## What the logs show

| What | How much |
|---|---|
| **The start of the load.** It rose at once from 3,000 a second. The chain was still quiet, so one proposer spelled out 3 MB, and the chain turned busy only when that had committed. | Payments waited up to 3.6 s for their batch, and the backlog took 6 s to clear. That made the run's p99. |
| **The proposer's own execution.** Voters had the batch stored about 110 ms after its last part was sent, and then waited for the proposal. | That came after about 175 ms, and after 370 at worst. The proposer took about twice as long as a voter for the same batch. |
| **Turns of validators that had fallen behind** with checking runs | Six of 39 blocks took under half of the runs that waited. |
| **The way through the owner** | Once the backlog had gone, a payment typically waited 450 ms for its batch's cut, and the slowest 1% for 600 to 1,100. |

So the steady p99 to `final` was about 1.3 s. It is about 440 ms and two blocks: a payment crosses to its owner, just misses a run, waits a block for the next, and then for that one's own block. A p99 of 1 s thus needs blocks of 280 ms with no slow one among them, and they took 350.

Voters now [need not wait for the proposer's execution](cutting-ahead.md), and slow validators [cede their turns](deputies.md). Those were built for the calm day, and bear on the second and third rows. One more run among 150, at `78f9338e`, had both and none of the steps below. Its p99 to `final` was 1.02 s after the start, and 3.8 s in it. That load began on an idle chain. The first batch had 6,433 entries, too few to turn it busy. The second spelled out 2.5 MB and took 1.3 s, and the fourth spelled out 2.1 MB more of offers that runs had too.

## The steps

The simulator's figures are single runs among 34 validators in four sites, with owners. A wait ends at the first commit. Its cores take no time for a message, so it shows what a step costs in waits and saves in packets. *Robbed* machines stall as the reference's did.

| Step | What it gains by itself |
|---|---|
| **Confirm small runs once for each block.** Every validator told both coming proposers on each beat of 50 ms. By that rule a turn among 150 got about 2,000 messages, for runs that it takes on trust anyway. Now word goes with the precommit, unless a run is too large for that trust. | 1.0 message from each node for a block of 119 ms, where it was 3.7. The p50 and p99 stayed at 300 and 460 ms. With robbed machines and large runs it was 4.1 for 4.9, and the p99 was 780 ms for 730. |
| **Hand over twice as often** where a beat cuts no run. Few hand-overs share a packet among many owners. | With a beat of 20 ms for 50, the p99 fell from 510 to 490 ms, and from 710 to 670 when robbed. Nodes wrote 4 to 7% more often. The beat is now 25 ms. |
| **Hash the entries of all transactions together.** Each transaction's two were hashed by themselves, in the middle of execution. | See below. |
| The next proposer checks runs at once, and does not wait 30 ms for more. | Nothing that showed. It was taken out again. |

`BenchmarkLastPart` in `store` is what a vote waits for: 10,000 orders on two cores of an idle machine without IFMA. These are medians in milliseconds, from three alternating runs.

| Transactions | Executing, before | After | Hashing and storing, either way |
|---|---|---|---|
| None | 4.0, 4.4, 4.5 | 4.2, 4.1, 4.2 | 9.4 to 10.1 |
| Half | 9.5, 12.1, 10.4 | 7.8, 8.7, 7.8 | 10.6 to 12.3 |
| All | 20.8, 16.4, 17.1 | 17.9, 13.8, 13.2 | 14.9 to 17.1 |

**A transaction's whole cost was not measured again, and it can't have reached the target of 1.25 times a plain order's.** This step saves about 0.3 µs of [the 3.7 that it costs more](transactions-in-the-ledger.md#what-it-costs). A profile of validators under transactions alone had no other cause above a twentieth, but for the signatures. Each transaction needs about ten small hashes, and those could share the lanes only if many were parsed together.

## The peak beside the last release

Six validators of 2 cores, on one machine without IFMA, were offered 300,000 plain payments a second for 18 s. That is three times what they can take, so the figure is what commits in an overload. Each build had its own load and its default pace, and they alternated.

| Build | Thousands committed a second | A validator's µs for each | p99 to `committed`, in seconds |
|---|---|---|---|
| `3a79a525` | 86, 106, 122 | 23.1, 18.6, 16.3 | 34, 26, 22 |
| With quick blocks | 91, 102, 104 | 21.6, 19.3, 18.8 | 44, 30, 26 |

The new median is 3% lower, and well inside the old build's range. So no fall shows, and one of a tenth can't be ruled out. The new build's backlog took longer to clear in each pair, and 17, 2 and 1 of its rounds failed. Its load also gave up on silent nodes far more often, which may be the cause.

## What is left

- **A sudden rise on a quiet chain.** Turning busy on one large batch would also turn a calm chain busy after a stall, which costs it a hop for 5 s. A smaller limit on what a proposer spells out would hide the rate that the rule goes by. The proposer's word that it left offers waiting could tell the two apart. That is not built. [A rival](alternatives/fewer-offers-in-a-quick-batch.patch) limits a large set's batch to 8,192 offered entries, and turns the chain busy at three quarters of that. In the run above it would have done so 1.3 s sooner, and at 3,000 a second it would also do so after any stall of a second. The simulator, at an eighth of the sizes, shows neither the slow start nor a gain: a p99 of 490, 670 and 580 ms without it, and 500, 670 and 690 with it. So it waits for a run among 150. [A budget for offers](sudden-load.md) has since halved the wait.
- **Executing the next batch during the votes,** for batches of runs. Runs can't be named until the batch before has settled them.
- 100,000 a second on 4 cores [was run later](sudden-load.md#100000-a-second-among-150).
