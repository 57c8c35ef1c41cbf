# Where the time goes

Each section is the reference cluster on a calm day: 150 validators of 2 cores with IFMA, in four sites that hold 30, 10, 30 and 30% of the stake, with a client in each site and the anchor's leader in the most central, `a`. Half of the senders pay by transactions, unless a row says plain. [`bench/hops`](../docs/measuring.md#where-the-time-goes) made the tables from the debug logs, which cost a little time themselves. The clocks were set before each run, and ended within 8 ms of each other. Each figure is one run.

## The limit

With no work at all, a payment is `committed` after **175 ms, and 262 for the slowest 1%, and final after 283 and 381**. That counts only the distances, for these steps:

1. The payment goes from its site to the proposer's, and waits for the next batch. A block takes 90 ms on average, with turns of four heights that are drawn by stake.
2. The proposal, the prevotes and the precommits each cross once. A step ends when over two-thirds of the stake has been heard, which takes 30 to 50 ms.
3. A quorum's word reaches the anchor's leader, which needs 60 ms for a second member, and its entry goes back to the payment's site.

If the second member publishes the entry itself, 30 to 50 ms of that go too.

## Before fast blocks

| Build and load | To `committed`, in ms: typical / slowest 1% | To `final` | Times the limit |
|---|---|---|---|
| `fa1baa9a`, a block a second, 3,000 a second | 828 / 1,386 | 1,024 / 1,606 | 4.2 |
| The same with no least interval | 453 / 875 | 829 / 1,762 | 4.6 |
| `4fd591e5`, which frees the queue of proofs, with no least interval | 459 / 851 | 688 / 1,066 | 2.8 |
| The same at 25,000 a second, plain | 737 / 1,866 | 959 / 2,096 | 5.5 |
| The same at 25,000 a second | 1,070 / 1,920 | 1,323 / 2,158 | 5.7 |
| Those again, straight after 25 s at 3,000 | 1,964 / 8,156 | 2,186 / 8,295 | 22 |
| The same at 100,000 a second, plain | 2,808 / 5,820 | 3,039 / 6,021 | 16 |
| The same at 100,000 a second | About 27,000 a second committed | | |

The last run ended with 600,000 payments still waiting. No promise broke in the first three runs or in that one; the two others were not checked.

These are the tables of the third row. That run went on to higher rates, so the counters at the end are from the second row's.

| A payment | Milliseconds: typical / slowest 1% |
|---|---|
| From when it was due until its batch was cut | 190 / 446 |
| From then until its client heard `committed` | 265 / 512 |
| From then until it heard `final` | 225 / 282 |
| In all, to `committed` | 459 / 851 |
| In all, to `final` | 688 / 1066 |

| Milliseconds from a batch's cut: typical block / slowest 1% | The first | Half | A quorum | 90% | The last |
|---|---|---|---|---|---|
| Has the proposal | 17 / 266 | 80 / 361 | 91 / 367 | 108 / 380 | 155 / 404 |
| Has the batch | 17 / 266 | 108 / 376 | 115 / 381 | 126 / 392 | 225 / 432 |
| Has checked it | 17 / 266 | 113 / 382 | 120 / 387 | 133 / 402 | 263 / 540 |
| Has executed and stored it | 39 / 317 | 125 / 393 | 133 / 400 | 163 / 423 | 301 / 553 |
| Has signed a prevote | 42 / 342 | 126 / 394 | 135 / 401 | 165 / 434 | 302 / 553 |
| Has a quorum's prevotes | 168 / 434 | 190 / 452 | 197 / 459 | 205 / 467 | 302 / 553 |
| Has signed a precommit | 169 / 436 | 194 / 457 | 200 / 462 | 220 / 478 | 318 / 553 |
| Has committed | 237 / 497 | 260 / 509 | 267 / 520 | 274 / 534 | 336 / 553 |
| A member has the proof | 271 / 509 | | | | 271 / 509 |
| A member has logged it | 458 / 681 | | | | 501 / 724 |
| Has the anchor's entry | 465 / 683 | 500 / 718 | 505 / 724 | 512 / 728 | 564 / 785 |

| From one commit to the next, at the first 90% of the validators | Mean milliseconds | Share |
|---|---|---|
| Waiting for the proposal | 100.5 | 36% |
| Waiting for the batch | 28.5 | 10% |
| Computing: signatures | 5.3 | 2% |
| Computing and on disk: the batch | 14.7 | 5% |
| On disk: the prevote | 1.5 | 1% |
| Waiting for prevotes | 62.5 | 22% |
| On disk: the lock and the precommit | 5.2 | 2% |
| Waiting for precommits | 61.5 | 22% |

| Most often in the last tenth to commit | Site | Share of blocks | Its machine's busy cores | Taken by the host |
|---|---|---|---|---|
| node66 | d | 93% | 0.60 | 1.11 |
| node85 | d | 93% | 0.58 | 1.21 |
| node79 | d | 84% | 0.66 | 0.98 |
| node50 | d | 79% | 0.71 | 0.62 |
| node107 | d | 67% | 0.78 | 0.36 |

The last tenth were 9% in a, 4% in b, 21% in c, 64% in d.

| A validator's machine, each second | Median | 90% | Most |
|---|---|---|---|
| The node's process, in cores | 0.32 | 0.39 | 0.47 |
| Its loop, busy | 0.14 | 0.24 | 0.42 |
| Its Ledger lane, busy | 0.04 | 0.09 | 0.25 |
| Its Durable lane, busy | 0.03 | 0.10 | 0.27 |
| Its Parallel lane, busy | 0.04 | 0.10 | 0.35 |
| All programs, in cores | 0.26 | 0.32 | 0.41 |
| The kernel, in cores | 0.43 | 0.49 | 0.58 |
| Taken by the host, in cores | 0.18 | 0.71 | 1.21 |
| Thousands of messages sent | 1.17 | 1.26 | 1.83 |
| Thousands of TCP segments sent | 10.49 | 11.79 | 14.39 |
| MB sent to peers | 1.43 | 2.72 | 7.97 |

**Machines mostly wait, for each other and for distance.** Computing is 7% of a block's time, and disks 3%. A block takes 280 ms where the distances need 90:

- The proposal and its batch reach a quorum after 115 ms, where one crossing takes 40. The proposer takes 17 of them, and shards make two long hops.
- Each kind of vote takes 62 ms, where 35 would do.
- The anchor's notice and its answers take about 125 ms before Raft's 60.

**The last were far away and robbed.** The host took up to 1.2 of their 2 cores, and a tenth of the machines lost over 0.7. So some node is always stalled for 100 to 300 ms, and the slowest 1% of blocks are those whose proposer was. The kernel and the tunnels cost more than the node's process does.

**At 25,000 a second the limit is another.** A batch is executed only after its cut, and the next is cut only after its commit. Executing and storing took 30% of each block's time, while the Ledger lane was busy for 18% of the run, and the machines for 1.2 of their 2 cores.

## With fast blocks

These are on the default pace. The last three rows had other machines than the first five, and the host's theft differed from run to run, so small differences mean nothing.

| Build and load | To `committed`, in ms: typical / slowest 1% | To `final` | Times the limit |
|---|---|---|---|
| `0851d866`, with saved commits and collectors, at 3,000 a second | 389 / 1,167 | 529 / 1,319 | 3.5 |
| With the lines to the anchor. The chain had wrongly turned busy, which is mended. | 538 / 1,094 | 644 / 1,196 | 3.1 |
| The same, with small batches sent as parts. The chain stayed quiet. | 386 / 877 | 510 / 1,017 | 2.7 |
| That build at 25,000 a second, plain, by offers | 900 / 6,226 | 1,037 / 6,345 | 17 |
| The same by owners | 688 / 1,495 | 816 / 1,589 | 4.2 |
| `814056ea` at 3,000 a second | 362 / 756 | 477 / 869 | 2.3 |
| The same again | 357 / 1,372 | 455 / 1,466 | 3.8 |
| The same at 25,000 a second | 949 / 2,996 | 1,071 / 3,091 | 8.1 |

The ledger was not checked in these runs. The typical payment is within 1.7 times its limit, and the slowest 1% are not within twice theirs. These are the tables of the first run of `814056ea`.

| A payment | Milliseconds: typical / slowest 1% |
|---|---|
| From when it was due until its batch was cut | 152 / 434 |
| From then until its client heard `committed` | 205 / 426 |
| From then until it heard `final` | 118 / 155 |
| In all, to `committed` | 362 / 756 |
| In all, to `final` | 477 / 869 |

| Milliseconds from a batch's cut: typical block / slowest 1% | The first | Half | A quorum | 90% | The last |
|---|---|---|---|---|---|
| Has the proposal | 11 / 70 | 67 / 160 | 75 / 172 | 96 / 190 | 131 / 365 |
| Has the batch | 12 / 70 | 69 / 160 | 78 / 172 | 99 / 190 | 149 / 372 |
| Has checked it | 12 / 70 | 73 / 166 | 84 / 178 | 103 / 198 | 174 / 407 |
| Has executed and stored it | 27 / 233 | 81 / 302 | 100 / 319 | 114 / 323 | 214 / 470 |
| Has signed a prevote | 29 / 236 | 82 / 303 | 101 / 320 | 116 / 325 | 216 / 483 |
| Has a quorum's prevotes | 121 / 336 | 138 / 349 | 146 / 355 | 154 / 380 | 219 / 483 |
| Has signed a precommit | 124 / 337 | 140 / 353 | 150 / 366 | 159 / 384 | 236 / 486 |
| Has committed | 177 / 394 | 195 / 405 | 200 / 410 | 207 / 421 | 257 / 486 |
| A member has the proof | 207 / 428 | | | | 207 / 428 |
| A member has logged it | 273 / 481 | | | | 305 / 516 |
| Has the anchor's entry | 288 / 494 | 311 / 521 | 324 / 535 | 339 / 550 | 373 / 624 |

| From one commit to the next, at the first 90% of the validators | Mean milliseconds | Share |
|---|---|---|
| Waiting for the proposal | 77.6 | 36% |
| Waiting for the batch | 3.0 | 1% |
| Computing: signatures | 4.0 | 2% |
| Computing and on disk: the batch | 15.6 | 7% |
| On disk: the prevote | 1.2 | 1% |
| Waiting for prevotes | 57.5 | 27% |
| On disk: the lock and the precommit | 3.0 | 1% |
| Waiting for precommits | 51.4 | 24% |

| Most often in the last tenth to commit | Site | Share of blocks | Its machine's busy cores | Taken by the host |
|---|---|---|---|---|
| node27 | d | 76% | 0.41 | 1.15 |
| node3 | d | 71% | 0.52 | 0.92 |
| node118 | d | 68% | 0.47 | 0.20 |
| node47 | d | 60% | 0.41 | 0.75 |
| node124 | d | 52% | 0.37 | 0.16 |

The last tenth were 13% in a, 5% in b, 15% in c, 65% in d.

| A validator's machine, each second | Median | 90% | Most |
|---|---|---|---|
| The node's process, in cores | 0.27 | 0.34 | 0.43 |
| Its loop, busy | 0.10 | 0.17 | 0.31 |
| Its Ledger lane, busy | 0.04 | 0.07 | 0.14 |
| Its Durable lane, busy | 0.03 | 0.08 | 0.20 |
| Its Parallel lane, busy | 0.05 | 0.10 | 0.21 |
| All programs, in cores | 0.20 | 0.27 | 0.36 |
| The kernel, in cores | 0.23 | 0.31 | 0.42 |
| Taken by the host, in cores | 0.10 | 0.67 | 1.15 |
| Thousands of messages sent | 0.14 | 0.55 | 1.26 |
| Thousands of TCP segments sent | 2.97 | 8.43 | 17.72 |
| MB sent to peers | 0.12 | 5.17 | 14.59 |

### What stands in the way

- **The slowest 1% are a stalled proposer's.** In the second run, one proposer had lost 0.97 of its 2 cores to the host. It took 0.5 s to execute a batch of 1,160 entries, and no block came for 0.9 s. That one block made the run's p99. Nobody takes a turn from a validator that is slow and still heard.
- **A block takes 213 ms, and the distances need 90.** The three near sites hold 70% of the stake, so a quorum needs the far site as soon as a twentieth of them is stalled. Given when each validator really voted, [votes arrive 8 to 11 ms after the distance alone would bring them](tracks.md). The rest is the batch: 75 ms until a quorum has the proposal, and 25 more to check and execute it.
- **A payment waits for a whole block before its own,** since the next batch is cut only after the commit. Early proposals are not built.
- **At 25,000 a second, execution still follows the cut.** A quorum had the proposal after 84 ms, and had executed it after 207. Executing the next batch while this one is voted on is not built. A profile of the earlier build was flat: signatures 16%, the Ledger lane 21%, links 15%, the loop 15%, and parsing transactions 7%. With half of the senders on transactions, it gained nothing that shows in the slowest 1%.

### Through a fault

Both are `814056ea` at 3,000 a second, and each client's check of the ledger passed.

| Fault | Worst final wait | What happened |
|---|---|---|
| Proofs are held for 22 s, and a reset discards 82 blocks and 68,534 payments. | 1.25 s | The new fork's first block came 0.24 s after the deadline, and was anchored after 0.69. No receipt was revoked. |
| Site `a`, with the anchor's leader, is cut off for 25 s, at a moment that was not aimed at a turn. | **2.99 s** | The anchor had a new leader after 0.7 s, and logged nothing for 1.1 s. Three clients heard no `final` for at most 1.36 s. The fourth had most of its nodes in the lost site, and heard none for 3.0 s, probably because the load leaves a silent stream no sooner. The three others waited longest when the site returned: 2.0 to 2.4 s. |

An earlier try at the lost site was void, since the cut came before the load.

## With deputies, and batches that are cut ahead

These machines were robbed less than the earlier ones: the host took 0.04 of a core from the median machine and 0.28 from the worst tenth, against 0.10 and 0.67. No build without deputies ran on them, so the gain over the last section is not all the code's. Each run began with a warm-up, of 5 s at 3,000 and 10 s at 25,000. The first two columns leave it out, and the worst final wait does not.

| Build and load | To `committed`, in ms: typical / slowest 1% | To `final` | Worst final wait, in s | Times the limit |
|---|---|---|---|---|
| `64d14045`, with [deputies](deputies.md), 3,000 a second for 30 s | 269 / 415 | 363 / 504 | 0.57 | 1.3 |
| `78f9338e`, which also [cuts ahead](cutting-ahead.md), 3,000 a second for 40 s | 249 / 354 | 365 / 496 | **0.50** | 1.3 |
| The same at 25,000 a second for 25 s | 560 / 900 | 680 / 1,020 | 3.76 | 2.7 |

The four clients' own worst waits in the second row were 0.44, 0.46, 0.50 and, in the far site, 0.53 s. The clients found no promise broken, but the ledger was not checked in these three runs. These are the second row's tables.

| A payment | Milliseconds: typical / slowest 1% |
|---|---|
| From when it was due until its batch was cut | 89 / 184 |
| From then until its client heard `committed` | 160 / 190 |
| From then until it heard `final` | 121 / 175 |
| In all, to `committed` | 249 / 354 |
| In all, to `final` | 365 / 496 |

| Milliseconds from a batch's cut: typical block / slowest 1% | The first | Half | A quorum | 90% | The last |
|---|---|---|---|---|---|
| Has the proposal | 13 / 34 | 45 / 63 | 51 / 69 | 66 / 97 | 93 / 173 |
| Has the batch | 13 / 34 | 45 / 63 | 51 / 69 | 66 / 97 | 94 / 213 |
| Has checked it | 38 / 53 | 52 / 73 | 57 / 78 | 71 / 99 | 103 / 269 |
| Has executed and stored it | 44 / 58 | 58 / 77 | 67 / 89 | 78 / 106 | 134 / 310 |
| Has signed a prevote | 45 / 59 | 59 / 78 | 68 / 90 | 80 / 108 | 137 / 310 |
| Has a quorum's prevotes | 94 / 113 | 105 / 127 | 109 / 130 | 117 / 136 | 143 / 310 |
| Has signed a precommit | 96 / 116 | 107 / 129 | 113 / 133 | 120 / 138 | 159 / 319 |
| Has committed | 140 / 161 | 154 / 179 | 158 / 183 | 168 / 195 | 193 / 411 |
| A member has the proof | 167 / 235 | | | | 167 / 235 |
| A member has logged it | 234 / 283 | | | | 269 / 319 |
| Has the anchor's entry | 237 / 286 | 271 / 320 | 277 / 325 | 311 / 360 | 323 / 407 |

| From one commit to the next, at the first 90% of the validators | Mean milliseconds | Share |
|---|---|---|
| Waiting for the proposal | 3.7 | 4% |
| Waiting for the batch | 0.0 | 0% |
| Computing: signatures | 0.8 | 1% |
| Computing and on disk: the batch | 5.7 | 6% |
| On disk: the prevote | 1.1 | 1% |
| Waiting for prevotes | 44.3 | 43% |
| On disk: the lock and the precommit | 2.5 | 2% |
| Waiting for precommits | 45.8 | 44% |

| Most often in the last tenth to commit | Site | Share of blocks | Its machine's busy cores | Taken by the host |
|---|---|---|---|---|
| node90 | d | 93% | 0.79 | 0.11 |
| node40 | d | 93% | 0.72 | 0.81 |
| node124 | d | 86% | 0.59 | 0.13 |
| node94 | d | 83% | 0.78 | 0.04 |
| node97 | d | 75% | 0.54 | 0.43 |

The last tenth were 3% in a, 2% in b, 6% in c, 88% in d.

| A validator's machine, each second | Median | 90% | Most |
|---|---|---|---|
| The node's process, in cores | 0.33 | 0.43 | 0.56 |
| Its loop, busy | 0.13 | 0.19 | 0.35 |
| Its Ledger lane, busy | 0.05 | 0.07 | 0.20 |
| Its Durable lane, busy | 0.05 | 0.09 | 0.34 |
| Its Parallel lane, busy | 0.05 | 0.09 | 0.17 |
| All programs, in cores | 0.26 | 0.34 | 0.45 |
| The kernel, in cores | 0.28 | 0.40 | 0.49 |
| Taken by the host, in cores | 0.04 | 0.28 | 0.81 |
| Thousands of messages sent | 0.25 | 0.88 | 2.24 |
| Thousands of TCP segments sent | 3.78 | 11.06 | 19.21 |
| MB sent to peers | 0.18 | 5.95 | 11.85 |

### What stands in the way

- **A block takes 104 ms, and 87% of that is waiting for votes.** That is near the 90 ms of the distances. Computing and disks are a tenth.
- **The last are last by distance.** Almost nine in ten of them are in the far site, and most were hardly robbed.
- **From `committed` to `final` takes 121 ms,** and took 87 without cutting ahead. That ate the typical payment's gain, and was not traced.
- **A jump from idle to 25,000 a second costs 3.8 s.** Only three blocks came in the first 4 s, while the chain still sent payments as a quiet one does. See [busy quick blocks](busy-quick-blocks.md). Once busy, a block takes 245 ms.

### Through a fault

One run of `78f9338e` at 3,000 a second had both faults, at moments that were not aimed at a turn. Two clients' checks of the ledger passed, and the other two were stopped unfinished after 40 s.

| Fault | Wait for `final` | What happened |
|---|---|---|
| Site `a`, with the anchor's leader, is cut off for about 22 s. | **2.19 s** in the worst 10 s | The anchor logged again after 1.1 s. One height took 1.7 s: two sites found its proposer silent only after 0.9 s, and the next proposer had 3,300 payments to check and send. While the site was gone, a payment took up to 1.3 s. Its return cost nothing that shows. |
| Site `c` hears and is not heard for about 14 s. | 1.6 s at most, at the far site's client | It was not traced. |

## The same on machines that are robbed more

Half a second did not hold on the next cluster. There the host took 0.12 to 0.15 of a core from the median machine, and 0.6 or more from the worst tenth. The runs are in the order in which they were made, at 3,000 a second unless a row says otherwise.

| Build and load | To `committed`, in ms: typical / slowest 1% | To `final` | Worst final wait, in s |
|---|---|---|---|
| `751e8203` | 310 / 450 | 420 / 560 | **0.88** |
| The same again | 350 / 510 | 470 / 720 | **0.97** |
| The same, through a reset of 87 blocks and 40,760 payments | 360 / 640 | 490 / 1,010 | 0.91 |
| `78f9338e`, which took 0.50 s above | 360 / 500 | 490 / 630 | **0.73** |
| `751e8203` with the [rival rule for a sudden load](busy-quick-blocks.md), from idle to 25,000 a second for 15 s | 1,380 / 3,610 | 1,500 / 3,730 | **3.94** |

- **The machines explain the typical payment,** since the earlier build was no quicker on them. A block took 140 to 155 ms, and each kind of vote 60 or more. The last to commit had lost over half of their cores, and were mostly in a near site, so a quorum needed the far one.
- **The tail may be the newer build's.** Its worst waits were 0.88 and 0.97 against 0.73, and [the rule for ceding](reading-deputies-and-early-cuts.md) had changed. Three runs can't tell. All three worst windows began in the load's first 5 s, when deputies are only starting.
- **The reset cost no more than a calm start.** The new fork's first block came after 0.21 s, no receipt was revoked, and all four clients' checks of the ledger passed. The ledger was not checked in the other runs.
- **The rival rule gains nothing that shows,** against 3.76 s on the better machines, so it stays out.

## With kept turns and heirs

The host took 0.16 to 0.28 of a core from the median machine, and over 0.7 from the worst tenth. Each calm run sent 3,000 a second for 40 s to a chain that was idle, with no warm-up, and its ledger was checked. They are in the order in which they were made.

| Build | To `committed`, in ms: typical / slowest 1% | To `final` | Worst final wait, in s |
|---|---|---|---|
| `bf41ac20`, with [kept turns](kept-turns.md) and [heirs](heirs.md) | 360 / 1,700 | 510 / 1,880 | **2.05** |
| The same again | 350 / 1,040 | 460 / 1,130 | **1.37** |
| `fe381d72`, with neither | 340 / 660 | 460 / 810 | **0.96** |
| `8c9ac7ab`, which also cuts ahead sooner after a rest | 350 / 830 | 550 / 980 | **1.51** |

**The bound on hostile turns costs the calm tail on such machines.** In each newer run the worst 10 s hold one height that is never ceded: 96, 208 and 200. In the first two, its proposer's machine had lost about half of its cores and stalled. The third was not traced further. The older build has no such heights, and its worst wait was its first seconds. That is one run of it against three, so the size of the cost is rough. We kept the bound, since a hostile deputy's turns were otherwise not bounded at all.

Outside those heights the slowest 1% of each second took 0.52 to 0.62 s in the second run. So half a second is missed here even without them: a block takes 150 ms, where machines that were robbed less made one in 104.

These are the last run's tables.

| A payment | Milliseconds: typical / slowest 1% |
|---|---|
| From when it was due until its batch was cut | 128 / 489 |
| From then until its client heard `committed` | 227 / 407 |
| From then until it heard `final` | 181 / 510 |
| In all, to `committed` | 357 / 872 |
| In all, to `final` | 551 / 1022 |

| Milliseconds from a batch's cut: typical block / slowest 1% | The first | Half | A quorum | 90% | The last |
|---|---|---|---|---|---|
| Has the proposal | 26 / 100 | 63 / 161 | 77 / 174 | 94 / 201 | 155 / 396 |
| Has the batch | 26 / 100 | 63 / 161 | 77 / 174 | 94 / 201 | 166 / 444 |
| Has checked it | 53 / 102 | 75 / 165 | 88 / 179 | 100 / 206 | 215 / 581 |
| Has executed and stored it | 62 / 138 | 85 / 174 | 98 / 202 | 116 / 221 | 257 / 684 |
| Has signed a prevote | 63 / 139 | 86 / 176 | 100 / 203 | 119 / 222 | 258 / 684 |
| Has a quorum's prevotes | 134 / 230 | 152 / 246 | 159 / 247 | 167 / 252 | 265 / 684 |
| Has signed a precommit | 138 / 236 | 156 / 248 | 164 / 251 | 175 / 270 | 286 / 693 |
| Has committed | 199 / 290 | 219 / 319 | 224 / 325 | 231 / 339 | 310 / 719 |
| A member has the proof | 266 / 548 | | | | 266 / 548 |
| A member has logged it | 382 / 702 | | | | 445 / 759 |
| Has the anchor's entry | 384 / 704 | 417 / 731 | 423 / 746 | 430 / 753 | 484 / 821 |

| From one commit to the next, at the first 90% of the validators | Mean milliseconds | Share |
|---|---|---|
| Waiting for the proposal | 21.1 | 13% |
| Waiting for the batch | 0.0 | 0% |
| Computing: signatures | 2.4 | 1% |
| Computing and on disk: the batch | 10.0 | 6% |
| On disk: the prevote | 1.8 | 1% |
| Waiting for prevotes | 63.6 | 39% |
| On disk: the lock and the precommit | 4.2 | 3% |
| Waiting for precommits | 59.8 | 37% |

| Most often in the last tenth to commit | Site | Share of blocks | Its machine's busy cores | Taken by the host |
|---|---|---|---|---|
| node12 | d | 84% | 0.48 | 1.32 |
| node90 | d | 75% | 0.55 | 0.97 |
| node114 | d | 56% | 0.67 | 0.52 |
| node129 | a | 55% | 0.51 | 1.21 |
| node71 | d | 54% | 0.45 | 1.02 |

The last tenth were 17% in a, 7% in b, 18% in c, 56% in d.

| A validator's machine, each second | Median | 90% | Most |
|---|---|---|---|
| The node's process, in cores | 0.32 | 0.40 | 0.48 |
| Its loop, busy | 0.14 | 0.21 | 0.39 |
| Its Ledger lane, busy | 0.06 | 0.10 | 0.35 |
| Its Durable lane, busy | 0.06 | 0.13 | 0.42 |
| Its Parallel lane, busy | 0.07 | 0.13 | 0.47 |
| All programs, in cores | 0.24 | 0.32 | 0.43 |
| The kernel, in cores | 0.30 | 0.36 | 0.46 |
| Taken by the host, in cores | 0.28 | 0.78 | 1.32 |
| Thousands of messages sent | 0.18 | 0.64 | 1.32 |
| Thousands of TCP segments sent | 3.20 | 7.75 | 14.01 |
| MB sent to peers | 0.14 | 3.80 | 8.47 |

### Through a fault

One run of `bf41ac20` had all these faults in turn, for 10 to 12 s each, at moments that were not aimed at a turn. Its worst final wait was **2.06 s**, as the mute site returned. Every promise held, and the model replayed the ledger. The table has the p99 of the worst single second, which is harsher than that of the worst 10 s. Between the faults it was 0.7 to 0.9 s.

| Fault | The worst second, in s |
|---|---|
| Site `a`, with the anchor's leader, is cut off | 2.19; 1.1 to 1.3 while it was gone, and 1.75 at its return |
| Site `c` hears and is not heard | 2.38; 1.2 to 1.8 meanwhile, and 2.35 at its return |
| Sites `a` and `c` lose only each other | 1.39 |
| Site `a`'s links lose 5% of their packets | 0.89 |
| A reset discards 125 blocks and 57,496 payments | 1.00 at the deadline, and 2.24 a few seconds later. The new fork was anchored after 0.38 s, and no receipt was revoked. |

The logs of all machines were being copied while site `a` was cut off, which may have cost time. The chain had also reset once as it started, since it reused the keys of the run before. The mute site and the late second after the reset were not traced.

An earlier run of `40c5d71f` had machines of 4 cores with only AVX2, and by mistake only one client, at 750 a second. Its worst final wait was 1.52 s, at the lost site. That client's longest waits were 1.24 s with the mute site, 1.14 with two apart, and 0.85 with lost packets.
