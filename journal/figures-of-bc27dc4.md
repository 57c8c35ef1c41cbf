# The manual's figures of `bc27dc4`

These stood in the manual until the reference setup was run again. They time `committed`, since finality then took 8 s. Several of the cases have not been run since.

[measuring.md](../docs/measuring.md) defines each figure. Load is open loop and uneven, stake is uneven, each node checks every signature, and there are 4 million wallets. No run revoked a receipt. Those marked ¹ were stopped with some payments still on their way, and the rest passed every check. Each figure is one run, from the worst of its three clients. **Bold** figures miss their target, and [the misses](#the-misses) says why.

| Setup | Machines | Network | To repeat a run |
|---|---|---|---|
| Reference | 150 nodes, each on its own 2 cores with AVX-512 IFMA and 8 GiB; an 8-core client in each region | Three regions, with round trips of 70, 80 and 140 ms; 1 Gbit/s a machine | [`bench/machine`](../docs/measuring.md#from-several-machines) |
| Small | The same with 30 nodes, and clients of 4 cores | The same | The same |
| One | Every process on one machine of 32 cores with IFMA | Loopback | `bench/run FILE` |

All are shared virtual machines, whose speeds differ by up to a factor of two. The reference network runs through tunnels on the nodes' own cores, which a validator's CPU below leaves out. Clients post many payments at once, as a gateway would; [api-timings.md](../docs/api-timings.md) has the cost of a single one.

## A reset under load

On the reference setup, with the rate held before, through and after the reset. Views of the anchor lag by 0 to 4 s.

`kestrel load --phases 30000:2s:warmup,60000:2s:warmup,100000:4s:warmup,150000 --drill 16 --hold-at 45s`

| Payments a second | Held for | Rolled back | Steady p99 | Reset wait | Target | The median validator |
|---|---|---|---|---|---|---|
| 3,000, with 800 s unanchored | 888 s | 2.4 million | 1.31 s | 1.32 s | 1.4 s | 0.11 core, 569 MB, 0.48 MB/s sent |
| 150,000 | 119 s | 2.7 million | 1.98 s | **2.01 s** | 2 s | 0.79 core, 854 MB, 70 bytes sent a payment |
| 150,000 | 120 s | 2.7 million | **2.27 s** | **2.38 s** | 2 s | 0.81 core, 877 MB, 76 bytes |
| 150,000 | 128 s | 3.9 million | **2.07 s** | **2.36 s** | 2 s | 0.81 core, 944 MB, 83 bytes |

On the same kind of machines, [tuned](../bench/README.md) CometBFT v0.38.27 holds 6,000 a second with a p99 of 1.98 s. At 3,000 a second and a block a second its p99 is 1.72 s, and a validator uses 0.66 core and 1,080 MB, and sends 5.6 MB/s.

## Overload

On the reference setup, at 100,000 a second, with a burst of 200,000 for 10 s. The target is a p99 under 2 s within 15 s of its end.

`kestrel load --phases 30000:2s:warmup,60000:2s:warmup,100000:4s:warmup,100000:15s,200000:10s,100000:15s,100000:20s`

| Run | p99 in the burst | Recovery | p99 of the last 20 s | Unpaid |
|---|---|---|---|---|
| 1 | 3.1 s | 4 s | 1.56 s | 0 |
| 2 | 6.9 s | 8 s | 1.66 s | 0 |
| 3 | 4.2 s | 3 s | 1.57 s | 0 |

Offered 340,000 a second for 60 s and then 20,000, by clients that retry in any order (`--any-order --retry-rate 170000`), the cluster committed **129,000** a second, against a target of 90% of about 170,000. The last of 22.9 million was in a block 109 s after the overload, by the nodes' logs.¹

## Other loads

| Case | Setup | p99 | Target |
|---|---|---|---|
| 100,000 a second for 20 s, all through 30 followers | Reference | 1.59 s, and no refusal | As through validators |
| 3,000 a second for 15 s, with no least time between blocks | Reference | 0.50 s | 0.5 s |
| 500,000 a second for 12 s, with no reset | 50 machines of 8 cores, in two regions 70 ms apart | 1.67 s, at 2.6 cores | That rate |
| 30,000 a second for 30 s, while a region with 30% of the stake is cut off for 10 s | Small; one client's figure | **3.67 s** | 2.5 s |

## Bad resets

The payments are loaded at 100,000 a second or more, and the reset comes at 3,000 a second and rolls back about 2.5 million. The wait counts payments of the 30 to 60 s after the deadline.

| Case | Setup | Reset wait | Target |
|---|---|---|---|
| A cold third: 51 newcomers with 35% of the new stake start empty at the deadline ² | Reference | 4.58, **9.51** and **9.72 s**; on a later build 4.63 and 4.73 s | 5 s |
| The same, from a key and settings alone ² | Reference | 4.90 s | 5 s |
| The same, with 10.3 million rolled back, which are in a block again after 3.6 s ² | Reference | **9.64 s** | 5 s |
| A cold third at 100,000 a second throughout; normal again after 36 s ¹ ² | Reference | **20.2 s** | 10 s; 30 s |
| The same; normal again after 15 s | Small | 9.91 s | The same |
| The whole new set of 75 starts empty | Reference | **21.3 s** | 15 s |
| All are killed 5 s before the deadline, lose their page cache, and start 1.5 s before it | Reference | **5.50 s** | 3.5 s |
| The fallback, from when the holders start until the last payment is back ¹ | Small | **44 s** | 20 s |

² These runs came before owners [sent joiners the runs that they had missed](cold-joiners.md#runs-that-joiners-missed).

After a cold third, nothing becomes final while the newcomers verify the orphans, which takes about 30 s for 2.5 million. The reset wait leaves out what payments waited before the deadline.

## On one machine

Each row is a file in `scenarios/` or `bench/scenarios/`. For the first two, other work took at most two cores. For the rest, tests took a third of them or more.

| Scenario | Result | Target |
|---|---|---|
| `bench-100k`: 12 validators at 100,000 a second | Reset waits of 1.35, 1.35 and 1.34 s | 2 s |
| `reset-cold-third` | A reset wait of 1.83 s | 5 s |
| `overload-followers`: 100,000 a second through followers | A p99 of 1.34 s, and no refusal | 2 s |
| `overload-one-sender`, with overdrafts | 20,000 a second, and a p99 of 1.30 s | 20,000 |
| `overload-abandoned`: 50,000 a second, with 200,000 abandoned at each node | A p99 of 1.36 s, after some refusals at first | 1.5 s |
| `overload-any-order`: twice the limit for 60 s | 98% of the limit; normal again 70 s later | 90%; 90 s |
| `overload-new-accounts` | Overtaken by ones up to **7.0 s** younger | 5 s |

![Payment wait across a reset in bench-100k](reset-wait.svg)

## Since `bc27dc4`

In these builds finality was slower, since a block is final only once a quorum has read and saved the anchor's notice of it. A power cut now costs a reset as well.

The two builds ran in turn, three times each, on an idle machine of 32 cores without IFMA: [all runs](cost-of-the-fixes.md). There `bench-100k` is an overload, and misses its limits on both.

| Scenario | Figure | `bc27dc4` | Later |
|---|---|---|---|
| `bench-reset`, against `7d2898d`: 50 validators at 3,000 a second, whose views of the anchor lag by 0 to 4 s | Reset wait | 1.10 s | 1.10 to 1.11 s |
| | p99 to `final` | 3.1 s | 7.9 to 8.7 s |
| | The new fork anchors after | 0.03 s | 2.6 to 2.8 s |
| `bench-100k`, against `3c342d4` | Committed a second | 44,500 to 51,400 | 44,200 to 48,400 |

## The misses

| Miss | Bottleneck | Tried |
|---|---|---|
| 150,000 a second holds, and not 200,000 | Each further payment costs 4.2 µs against a target of 3.5, and signatures are 44% of it. The slowest machines fill first, and their turns and their senders set the p99. | [Owners](owners.md#the-roofline) |
| A cold third | The carry commits within 4 s. In the slow runs, payments that had been spread meanwhile could not be confirmed, which is mended but has not been timed on 150 machines. | [Cold joiners](cold-joiners.md) |
| A wholly cold set | Each newcomer verifies 2.6 million payments on two cores, which takes 16 s. | The same |
| The fallback | Each block of 131,072 takes 2 s, since it is built, sent whole and executed in turn. | [The fallback](bad-resets.md#the-fallback) |
| A region is cut off | Not profiled. Its owners' payments wait 2 s before they go to others, and its turns are lost. | [Routes](the-slow-tail.md) |
| A power cut | A node needs 3.7 s to load two states from a cold disk, and clients then resend after their back-off. | [A saved head](cold-joiners.md#a-saved-head) |
| Twice the limit | Not profiled. Nodes took 27 million resends, and 17 rounds failed. | [The slow tail](the-slow-tail.md#on-150-machines) |
| New accounts overtake each other | Each owner keeps its own line, and lines move by stake. | [Owners](owners.md) |

Without IFMA, signatures [cost several times as much](../docs/configuration.md#the-host). The rate that such a node holds has not been measured with today's verifier.

## Not measured on `bc27dc4` or since

- **Never:** 1,000 validators outside the simulator, and the fallback on 150 machines.
- **Only on earlier code, or without IFMA:** a dead old set, hostile stake, 40 million wallets and 3,600 blocks discarded. [The journal](earlier-figures.md) has those figures.
