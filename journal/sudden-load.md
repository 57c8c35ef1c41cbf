# A sudden load

**Problem.** Among 150 validators, a jump from idle to 25,000 payments a second cost [3.8 s](busy-quick-blocks.md). Among 12 validators of 4 cores with 200 million accounts it cost 2.5 s, and those logs show why. Half of the senders paid by transactions, so a payment is two entries on average.

| Cut at, s | Spelled out | From runs | Committed after, ms | What happened |
|---|---|---|---|---|
| 0.14 | 2,422 | | 263 | The chain looked at the last half second, which was mostly idle, and stayed quiet. |
| 0.43 | 11,672 | | 446 | Its commit turned the chain busy, at 0.87 s. |
| 0.91 | 18,610 | | 586 | Its proposer spelled out 1.9 MB of offers that were already on their way to the owners. |
| 1.60 | About 3,000 | About 54,000 | 413 | 23,638 of those had paid. Every node had checked them twice. |

So each batch took longer and made the next larger, nothing bounded that below 32,768, and only the commit of such a batch could end it.

## The rule

**Offers have a budget: the rate from which a chain is busy, over the last half second in which it did not rest.** A quiet chain's batch takes no more than spends it. Any node that sees a part which does so turns busy at once, and drops the offers that it holds for its own turn, but for the cancels.

A fixed limit, as in [the first rival](alternatives/fewer-offers-in-a-quick-batch.patch), must be large enough for a stall's backlog, and is then too large for a rush. A budget grows with the stall, and keeps what a slow proposer left unspent. That rival also waited for the commit, and left the next proposers their stale offers.

The first version dropped the offers as soon as it saw the part. A second reader showed that a liar could then send junk to each coming proposer alone, and raise the p99 from 280 ms to between 370 and 630. Now a part moves only the node's own clients' payments, and offers are dropped at the commit.

| From idle | Before | With the budget |
|---|---|---|
| 12 validators on one machine of 32 cores, to 25,000 a second: worst final wait, s | 1.14, 0.61, 0.68 | 0.59, 0.62, 0.60 |
| 40 simulated, to 50,000 plain a second: p99 to a commit in the first 1.5 s, ms | 1,300, 1,140, 1,240 | 960, 930, 1,260 |
| 150 simulated, to 25,000 a second: the same in 2.5 s, one seed | 1,800 | 1,010 |
| 150 machines, to 25,000 a second: the longest final wait, s, one run each | 3.8, on 2 cores with IFMA | 1.9, on 4 with only AVX2 |

The last row compares other machines and other work too. **It misses the 1 s.** There the first proposer needed 200 ms for its first check of offers, and its part of 288 KB took 300 ms to reach a quorum, where later ones of 100 KB took 70. Cold memory and cold connections are the guess, and were not traced. The first three rows were before the second reader's mend, which changed nothing that three seeds could show. At 6,000 entries a second, the calm day's, no simulated run turned busy, with robbed machines or with a site lost.

`BenchmarkRush` in `internal/lab/sim` gave the simulated figures. Its votes wait for execution, but a machine is one core, so it can't show work that overlaps.

## Trust among many owners

An owner had trust for about 320 entries among 150, and earned more only by confirmed runs in the same batch. At 100,000 a second its one run for each block has 500, and is confirmed too late. So runs waited a block, and went in pairs. What its runs paid in the last batches now earns trust too.

Among 40 simulated validators, scaled down to that ratio, batches had swung between 2,600 and 8,300 and became even. The typical wait to a commit was 510 and 380 ms for two seeds, against 560 and 390, and the p99 910 and 750 against 930 and 790. Those runs also had the longer wait for checks below, so that is not the gain of trust alone.

## 100,000 a second among 150

The card day at `40c5d71f` had machines of 4 cores with only AVX2. At 25,000 a second a block took 200 ms, and the longest final waits of each second were 0.8 to 1.0 s. **In the rush they reached 7 to 9 s,** and only 75,000 to 85,000 a second committed, while the median machine had 1.3 cores idle and nine in ten had over 0.6.

- **Checks and execution took turns.** A node left its runs alone while it executed a batch, since "the votes will leave them time". Executing and storing took 2.2 µs an entry on the quorum's slowest, which is 0.44 s of each second, on under two cores. Checks needed about as long by estimate, and the votes' time does not grow with the load.
- **A slow proposer made a tiny batch,** since it names only what it has checked. One named 7 of 584 runs, and that block still took 0.7 s. The next was then twice the usual, and held the checks back for twice as long. Batches swung between 7,000 and 524,000 entries, and machines differed threefold.

A node with four cores or more now checks a pile of runs beside the execution, in jobs of 4,096 entries. Six validators of four threads with AVX2, on one quick machine at 100,000 a second, had worst final waits of 0.71, 0.68 and 0.68 s, against 2.01, 0.70 and 0.70. The host robbed the run of 2.01. Those cores were far from their limit, so this shows that it does no harm, and little more. The next card day among 150 kept up with the rush, with a p99 of 2 to 3.4 s. But its machines had IFMA and its build had other changes, so it does not show what this step gains.

### What was not taken

These are p99s to a commit in ms, among 40 simulated validators, for each seed. In the first two rows the slowest machine takes three times as long as the quickest and is overloaded, and batches swing as the real ones did.

| Idea | Without | With | |
|---|---|---|---|
| A proposer waits up to 250 ms while most of its runs are unchecked | 1,780, 2,140, 2,270 | 2,140, 2,330, 2,440 | Its batch was mostly still tiny, and later. |
| It names runs that a quorum has checked and it has not ([patch](alternatives/naming-unchecked-runs.patch)) | 2,290, 2,190, 2,380 | 2,210, 2,530, 2,100 | Fewer batches were tiny. It works only while voters don't wait for the proposal. A first version drafted such a run as empty, which the simulator caught. |
| Runs are named ahead of the commit ([patch](alternatives/runs-cut-ahead.patch)) | 740, 730 | 650, 750 | Blocks took 160 ms for 210, but runs must leave a block earlier. It costs a third more votes and runs. |
| Owners cut a second run with the precommit, with a site lost | 1,250, 1,290, 1,300 | 1,390, 1,180, 1,220 | |
| Or one every 100 ms during the votes | The same | 1,720, 1,190, 1,030 | |

### What is left

- **A proposer that is behind with its checks should cede its turn.** Deputies go by the time of a signature, which does not show that.
- **Execution follows the votes.** Among 12 machines a block took 230 ms and 2.2 µs for each entry, which is 410 ms at 100,000 a second. A p99 of 0.7 s needs blocks of about 150, so on such machines the next batch must be executed on an uncommitted parent.

## The card day's 7.5 s

`card-day` had once run at under a hundredth of its rates, with [a wait of 7.5 s](failovers-and-returns.md). The same timeline at 200 and 800 a second, on four shared cores, had a worst final wait of 1.38 s, and no payment waited over 1.54 s. So the 7.5 s did not come back, and its cause is unknown: that run's cores were starved, and it had an earlier build.

## Afterwards

The simulator gives its nodes no number of cores, so it never checks a pile beside a block. A second reader forced that on, and 20 directed tests of runs and overload passed, but they reached it only five times.

One random seed then found an older gap, at a block a second. A fresh batch follows a change of the rules at once, but its proposer was offered payments only as the next second came near. So it was empty, and two changes in a row held a payment for over 2.4 s. Nodes now offer to it as they do after an instalment. A directed test's longest wait was 2.15 s before, and is under 1.5.
