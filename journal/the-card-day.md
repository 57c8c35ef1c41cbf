# The card day among 150

The target is a worst final wait of 1 s while calm, and 2 s in all. **Both runs missed it.** No payment was lost and no receipt revoked in either.

## The set-up

There were 150 validators and a standby, of 4 cores and 16 GiB, in four sites, with links of 1 Gbit/s and 200 million accounts. Four clients of 8 cores each posted to their own site, and to two nodes of each other site. The flags were `--phases 25000:15s,100000:20s,25000:70s,100000:20s,25000 --orders 50 --transactions 0.5 --drill 30 --hold-at 95s`, and the logs were at the level `debug`.

The validators and the member of site `a` were cut off from 40 to 55 s. Those of `c` were not heard from 75 to 85 s. Neither fault was aimed at a turn. The reset's deadline fell in the second rush. [A run among 12](questions-for-clusters.md#14-does-the-card-day-fit-validators-of-4-cores-and-16-gib-at-all) came first, and its faults were mended.

## The waits

The phases give the p99 to `final` of their worst second, which is harsher than that of the worst 10 s.

| | `40c5d71f`, with only AVX2 | `8c9ac7ab`, with IFMA |
|---|---|---|
| **The worst final wait** | **14.5 s;** 6.68 s without one client | **20.3 s** |
| From idle to 25,000 a second | 1.8 | 2.1 |
| A steady 25,000 | 0.8 to 1.0 | 1.0 to 1.4 |
| The first rush | 6.6, with 75,000 a second committed | 3.4, with 99,000 |
| Site `a` is lost | 8.1, and 4.5 at its return | 20.5 |
| Site `c` is mute | 2.7 | 7.6 |
| The second rush, with the reset | 6.6 | 3.3 |
| Payments rolled back; the new fork is anchored after | 1,124,802; 0.49 s | 595,911; 0.39 s |
| Payments sent, and sent again | 6.56 and 1.31 million | 6.36 and 0.76 million |
| The most memory at any node | 16.3 GB | 16.2 GB |

In the first run, the host took about five of one client's eight cores, so that client fell 9 s behind its own schedule. The first column's phases leave it out.

Three clients of four replayed the whole ledger on the model in each run, and found no promise broken. The fourth's check was still running when the machines were given back, so the jobs of racing workers, which only it sends, were not compared with the ledger. Those checks left out four or five nodes that were not ready.

The two columns differ in both build and processor. So they do not show how much of the quicker rush is owed to [checking runs beside a block](sudden-load.md).

## Why a lost site took 20 s

The survivors held 70.1% of the stake, so a quorum could spare 3.4%. When the site was cut off, six survivors with 4.3% were still 7 to 40 batches behind from the rush. Two of them stayed behind throughout. So each block needed some of the slowest machines.

1. A batch missed its round, since those machines had not executed it in time.
2. The next round's proposer made an empty batch, or one of 2,048 payments, and that committed.
3. The next height began with all that waited: 119,091 entries, and later 385,129. That missed its round too.

Hardly a payment committed for 19 s, until about 6 s after the site was back. **A batch's size does not follow what the last failed round has shown,** so the backlog feeds itself. The first run had survivors that were behind too, and recovered within 10 s. We did not trace the mute site's 7.6 s, and take it for the same cause.

Batches now have [a limit that outlasts a height](a-batchs-limit.md).

## What else stands in the way

- **A rush leaves the slowest machines behind.** The median node used only 1.7 of its 4 cores in one. On shared hosts some have far less, and they are the ones that a lost site then makes necessary.
- **A steady 25,000 a second is at the target on one cluster, and over it on the other.**
- **Memory has no slack.** The worst nodes used nearly all of their 16 GiB.
- **A first start takes 4 to 7 minutes,** and over 10 on the most robbed machines.

## What went wrong in measuring

Three loads never began, or only in part, since their clients had too little time to read the chain before the agreed second. `bench/machine` gave them 8 s, and now gives 35 when `START` is set. We also waited four minutes for two nodes that were very slow to load. Together that wasted over 100 core-hours.
