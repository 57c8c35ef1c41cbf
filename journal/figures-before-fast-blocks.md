# Figures before fast blocks

These stood in the manual until it kept only today's figures. They had blocks of a second and no transactions, and half of the senders paid by orders. All but the scenarios on one machine and the anchor's log are from `babb51e` or earlier, and `reset-fallback-small` is from the work on `3a79a525`. **Bold** figures missed the target of their time.

| Setup | Validators | Network | Accounts | To repeat a run |
|---|---|---|---|---|
| Reference | 150 machines of 2 cores and 8 GiB | Four sites, with round trips of 30 to 140 ms; 1 Gbit/s a machine | 4 million | [`bench/machine`](../docs/measuring.md#from-several-machines) |
| Fast | 50 machines of 8 cores and 32 GiB | Two sites, 70 ms apart | 4 million | The same |
| National | 4 machines of 8 cores and 32 GiB | 60 ms between any two | 200 million | The same |
| One | 12 processes on one machine | The reference's four sites, simulated; clients have no delay | 100,000 | `bench/run FILE` |

All are shared virtual machines, whose speeds differ by up to a factor of two. Separate machines have AVX-512 IFMA. Their network runs through tunnels on their own cores, which a validator's CPU below leaves out.

## The wait for final

Each figure on separate machines is one run, pooled over all its clients. [Questions for clusters](questions-for-clusters.md) has the builds, the flags and the runs that failed.

| Setup | Case | Worst final wait, in seconds | Target | The median validator |
|---|---|---|---|---|
| Reference | 100,000 a second for 120 s, through a reset of 3.0 million | 3.05 | 5 | 0.57 core, 892 MB |
| Reference | 150,000 a second for 117 s, through a reset of 2.3 million | 3.06 | 5, at 250,000 | 0.80 core, 1.2 GB |
| Reference | 200,000 a second for 118 s, through a reset of 2.7 million | **20.1**; 190,000 a second committed | 5, at 250,000 | 1.03 cores, 1.8 GB |
| Reference | 51 nodes with 37% of the new stake start empty at a reset of 2.6 million | **17.8**; 4.83 to commit | 12; 5 | |
| Fast | 600,000 a second for 127 s, through a reset of about 9 million | 2.83, 2.53 | 5 | 2.9 cores, 2.7 GB, 63 MB/s sent |
| National | 100,000 payments and 1,000 new accounts a second for 130 s, through a reset of 3.1 million and a frozen leader of the anchor | 2.35 | 5 | 1.5 cores, 14.1 GiB |
| National, with 50 million accounts | The same load for an hour, through a reset | 2.29 | 5 | 1.3 cores, 5.5 GB |

The reference setup has committed about 215,000 a second for a minute. On machines with only AVX2 it committed 80,000 of 175,000. The fast setup has also committed 850,000 a second for 15 s, with a p99 of 2.3 s. It fell behind at a million. Its runs set `max_batch` to 2²⁰. In the hour, the worst node grew by 106 MB of memory and 219 MB of disk from the middle third to the last, in which 1.2 million accounts opened.

These ran three times on one machine without IFMA, at 3,000 payments a second. A scenario's processes shared four cores, or twelve for the storm and the followers.

| Scenario | Worst final wait, in seconds | Target |
|---|---|---|
| `calm-day-all-lag`: every validator lags 4 s | 9.28, in one run with IFMA ¹ | None |
| `bad-day-reset`: 2.4 million payments are rolled back | 2.46, 1.56, 1.64, on a busy machine with IFMA | 5 |
| `bad-day-site-and-reboot` | **7.21, 7.19, 6.82** | 5 |
| `bad-day-rolling-reboot` | 2.39, 2.12, 2.88 | 5 |
| `bad-day-power-cut` | **10.54, 10.65, 10.45** | 5 |
| `bad-day-query-storm` | 1.44, 1.40, 1.40 ¹ | 2 |
| `followers-tree`: 200 followers, of which inner ones are killed across a reset | 1.15, 1.16, 1.16 ¹ | |

¹ These are from an earlier build. [The journal](bad-days-in-turn.md) has the other rows for that build too.

The two worst resets lie outside the 5 s. The cold third ran three times, on a machine without IFMA.

| Case | Seconds | Target |
|---|---|---|
| `reset-cold-third`: a third of the new stake starts empty, with two cores a node | 2.2 to 2.5 to commit, and **17.2 to 20.1** to final | 5 and 12 |
| The same with 50 million accounts at 1 Gbit/s, [among three larger nodes with no lags](joins-that-scale.md#building-while-it-downloads) | 21.2 to 23.6 to commit, and **38.3**, 29.7 and 29.4 to final | 24 and 30 |
| `reset-fallback-small`: bringing back 2.7 million revoked payments, from a holder's return, on eight cores, before the replay | **42.3, 29.0, 35.2** | 13 |

`bench-reset` has 50 validators on 32 cores with no delays. Its reset wait is 1.08 to 1.09 s, and its worst final wait 1.14 to 1.23 s. [The journal](resets-old-and-new.md) compares these runs with earlier releases.

![Payment wait across a reset in bench-100k](reset-wait.svg)

## The cost of a payment

This is a validator's CPU for each payment that reaches it from a peer, in three runs on a shared machine. [The journal](the-ledger-lane.md) has the method.

| Processor | Microseconds | Target |
|---|---|---|
| With AVX-512 IFMA, by nonces | **3.30, 2.81, 2.99** | 2.7 |
| The same, by orders | **3.45, 2.94, 3.05** | 2.7 |
| With AVX-512, and no IFMA | 4.77, 5.07, 5.19 | 8.5 |
| With only AVX2 | 7.94, 8.33, 8.14 | 8.5 |

On one machine of 32 cores with only AVX2, 12 validators hold 100,000 a second. In one run each, `bench-100k` had a reset wait of 1.61 s, and `bad-day-reset-peak` a worst final wait of 2.73 s.

One node of 8 cores takes **308,000 to 458,000** posts a second, and met the target of 400,000 in two runs of six. Those runs of `bench/blast/run` lasted 11 s, and [checked a quarter of the signatures](less-under-the-lock.md) to stand in for IFMA, which their machine lacked.

[Tuned](../bench/README.md) CometBFT v0.38.27 holds 6,000 a second with a p99 of 1.98 s. At 3,000 a second and a block a second its p99 is 1.72 s, and a validator uses 0.66 core and 1,080 MB, and sends 5.6 MB/s. Those runs had 150 machines of the reference's size, but on another day and in three sites, so they are not from the same setup.

## Size and age

These are single runs of the store's benchmark, on four shared cores. [The journal](snapshots-of-changes.md) has the method.

| Accounts | 4 million | 20 million | 200 million |
|---|---|---|---|
| The ledger's memory | 0.34 GB | 1.4 GB | 13.5 GB |
| Snapshots written for a million payments by nonce, or twice that with copies | 12 MB | 17 MB | 29 MB |
| Opening the ledger from a warm disk | 0.2 s | 0.7 s | 6.7 s |

A lone validator with 200 million accounts, killed at 100,000 payments a second, voted again after 7.7 and 9.8 s. It peaked at 15.5 GB in the second run, and at **17.7 GB** in the first, in which an earlier build was overloaded. A joiner with a loan and its lender each peaked at 14.6 GiB, [in one run](memory-at-the-peaks.md).

| Case | Result | Method |
|---|---|---|
| 500 validators, each on one core, with a million wallets at 3,000 a second | A steady p99 of 1.64 s and a reset wait of 1.63 s; 0.13 core and 257 MB each | The reference network, before payments had owners: [journal](starting-a-large-set.md) |
| 20,000 new accounts a second for a minute, with the ration's burst spent | A worst final wait of 1.64 s from one payer, and **5.14 s** from many | One run each: [journal](new-accounts-at-the-ration.md) |
| Launching 200 million accounts | 648 s to assemble, 119 s to verify and 71 s to start, in at most 13.6 GB | `kestrel launch`, once on four busy cores |
| The anchor's log after a day, at ten blocks a second | A node holds 26 MB of it, and reloads it in 0.2 s. A joiner reads 17 MB. The anchor's disk has 337 MB, and only that had grown a day later. | `go run ./bench/age -days 1`: [the year's figures](summaries.md#costs-by-age) |
| Orders, with a full table, in batches of 600,000 on one core | The ledger takes 0.69 to 0.77 µs for each, or up to 1.1 µs if all are as old as the floor, against 0.38 to 0.42 µs by nonces. The table takes 480 MB. | `go test -run - -bench Orders ./internal/payments/ledger`, on a busy AMD EPYC: [all figures](orders-in-the-ledger.md#costs) |
| An archive of 100 million payments, on 2 cores | Built at 510,000 a second; a receipt in 0.3 ms, or 8.5 ms from a cold disk | [Benchmarks](archive.md#what-it-costs) |

Disk is what limits an archive. It takes 197 bytes a payment, which is 51 GB a day at 3,000 a second, and 1.7 TB at 100,000.

## The misses

| Miss | Bottleneck | Tried |
|---|---|---|
| 250,000 a second on the reference setup | The machines are full, and the kernel and the tunnels take 0.8 of their 2 cores, mostly by packets. | [Packets](packets-in-a-backlog.md) |
| A reboot that the quorum needs, with no signer | A rebooted disk looks like a restored one. So there is a reset, which waits 4.5 s for silent holders, and after a power cut also a roll call. | [The witness](lasting-witness.md) |
| A cold third's time to final | Each joiner downloads two states, and then checks and executes every rolled-back payment. On two cores without IFMA the signatures alone take 10 s. | [Joins](joins-that-scale.md) |
| Bringing revoked payments back, before the replay | Each node checks every revoked payment, which takes the same 10 s, and they must be agreed on again. The code that the replay has replaced doubled that time if any had failed. | [Named orphans](named-orphans.md), [a profile](what-the-fixes-cost.md#why-the-fallback-takes-twice-as-long) |
| The same on a chain with an escrow, which took 68 and 89 s on four shared cores | Unknown. Crediting deposits an epoch sooner helped in one pair of runs, and not in two others. | [Money in and out](money-in-and-out.md#movements-in-a-large-fallback) |
| 400,000 posts at one node | The node uses seven of its eight cores, much of that for collecting garbage. | [The door](less-under-the-lock.md) |
| 2.7 µs a payment | Signatures are half of the cost. | [The Ledger lane](the-ledger-lane.md) |

## What else was not measured again

- **Only on earlier code:** overload and bad resets on 150 machines, in [one journal file](figures-of-bc27dc4.md), and a dead old set, hostile stake and 3,600 blocks discarded, in [another](earlier-figures.md).

## Calls and commands

No API call slows down with the number of wallets. Only the commands that make or load the whole ledger do. The commands that take about a second were waiting for a block, on a chain with one a second.

`go run ./bench/timings -warmup 26s -wallets 300,2500000` made this table, from one client on loopback, while the chain took 3,000 payments a second. Everything shared four cores of a busy machine. Most calls ran 20 times and most commands 5 times, and a row with one figure ran once. `{busiest}` is the account that sends the most. Calls that only commands or validators make have no rows of their own, and the commands of a launch or a disaster are not timed here.

| ms: median (worst) | 300 wallets | 2.5 million |
|---|--:|--:|
| `devnet`, until ready | 3182 | 4594 |
| `GET /v1/status` | 0.3 (1.8) | 0.2 (1.0) |
| `GET /v1/payments/{id}` | 0.5 (1.2) | 0.5 (1.1) |
| `GET /v1/payments/{unknown}` | 0.2 (0.6) | 0.3 (0.6) |
| `GET /v1/payments/{id}/proof` | 0.5 (1.2) | 0.6 (1.4) |
| `GET /v1/accounts/{address}` | 0.4 (0.9) | 0.3 (0.5) |
| `GET /v1/accounts/{address}/payments` | 1.4 (6.2) | 0.3 (3.6) |
| `GET /v1/accounts/{busiest}/payments` | 0.8 (1.3) | 1.1 (1.5) |
| `GET /v1/accounts/{busiest}/payments?limit=1000&order=newest` | 5.2 (8.6) | 5.7 (12) |
| `GET /v1/blocks/{height}` | 0.3 (0.7) | 0.2 (0.6) |
| `GET /v1/batches/{batch}` | 6.8 (12) | 4.6 (6.8) |
| `GET /v1/batches/{batch}/ids` | 2.1 (3.4) | 2.0 (2.7) |
| `GET /v1/overview` | 0.4 (2.8) | 0.3 (1.1) |
| `GET /v1/resets` | 0.3 (0.4) | 0.2 (0.5) |
| `GET /v1/evidence` | 0.2 (0.3) | 0.2 (0.4) |
| `GET /v1/payments/{id}/details` | 0.3 (0.4) | 0.3 (0.4) |
| `GET /v1/blocks/latest` | 0.2 (0.5) | 0.2 (0.3) |
| `GET /v1/blocks/{unknown}` | 0.2 (0.4) | 0.3 (1.0) |
| `GET /v1/validators` | 0.2 (0.7) | 0.3 (1.0) |
| `GET /v1/genesis` | 0.2 (0.8) | 0.3 (0.9) |
| `GET /v1/accounts/{address}/proof` | 0.3 (1.4) | 0.3 (20) |
| `GET /v1/accounts/{busiest}/nonces/0` | 0.4 (1.2) | 0.4 (0.5) |
| `GET /v1/accounts/{busiest}/unanchored` | 28 (45) | 24 (31) |
| `GET /v1/accounts/{busiest}/payments?reference=7` | 28 (36) | 31 (34) |
| `GET /v1/batches/{batch}/listing` | 0.8 (1.5) | 1.1 (2.0) |
| `GET /v1/batches/{batch}/body` | 0.9 (2.5) | 0.9 (1.3) |
| `GET /v1/batches/{batch}/headers` | 0.2 (1.1) | 0.4 (1.6) |
| `GET /v1/blocks/{height}/headers` | 0.3 (0.4) | 0.6 (1.2) |
| `GET /v1/outlines/{height}` | 0.4 (1.4) | 0.6 (1.7) |
| `GET /v1/rules` | 0.2 (1.2) | 0.4 (1.2) |
| `GET /v1/rules/proof` | 0.3 (0.7) | 0.6 (5.1) |
| `GET /v1/handovers` | 0.2 (0.4) | 0.4 (0.7) |
| `GET /v1/anchor` | 0.2 (1.1) | 0.3 (1.7) |
| `GET /healthz` | 0.2 (0.4) | 0.3 (0.5) |
| `GET /readyz` | 0.2 (0.4) | 0.3 (0.6) |
| `GET /metrics` | 9.1 (25) | 3.4 (26) |
| `GET /openapi.yaml` | 0.3 (0.8) | 0.7 (1.1) |
| `GET /` | 0.3 (2.6) | 0.5 (2.7) |
| `GET /v1/events?account={busiest}`, until open | 0.5 (0.9) | 1.2 (3.5) |
| anchor: `GET /v1/status` | 0.2 (0.4) | 0.4 (1.2) |
| anchor: `GET /v1/log` | 0.3 (0.5) | 0.8 (1.7) |
| anchor: `GET /v1/head?challenge={hash}` | 0.2 (0.3) | 0.4 (0.9) |
| anchor: `GET /v1/terms?challenge={hash}` | 0.3 (0.8) | 0.7 (1.5) |
| anchor: `GET /v1/keys/{hash}` | 0.3 (0.9) | 0.6 (6.2) |
| anchor: `GET /v1/first-proof?height=2` | 0.3 (0.4) | 0.3 (0.5) |
| anchor: `GET /v1/rules` | 0.3 (0.5) | 0.5 (0.7) |
| anchor: `GET /v1/escrow` | 0.2 (0.4) | 0.5 (0.8) |
| anchor: `GET /v1/movements` | 0.3 (0.7) | 0.5 (1.0) |
| anchor: `GET /metrics` | 1.9 (5.5) | 2.8 (6.6) |
| `POST /v1/unopened`, 10,000 | 19 (20) | 21 (23) |
| `POST /v1/watchlists`, 10,000 | 16 (17) | 17 (18) |
| Go: 6 watchlists of a million at once, until 4 have a page | 3366 | 3415 |
| Go: `Deposits`, a proven page for a million addresses | 3.6 (13) | 9.1 (16) |
| `POST /v1/payments`, one | 0.4 (0.9) | 0.3 (0.5) |
| `POST /v1/payments`, 1,000 | 17 (23) | 12 (15) |
| `version` | 22 (24) | 18 (21) |
| `status` | 28 (31) | 30 (36) |
| `wallet new --key {new}` | 19 (21) | 27 (29) |
| `wallet balance` | 20 (23) | 25 (30) |
| `wallet receipt {id}` | 20 (21) | 23 (34) |
| `wallet history {busiest}` | 23 (27) | 25 (29) |
| `wallet history {busiest} --final --limit 1000` | 50 (63) | 84 (91) |
| `wallet history {busiest} --csv` | 538 (589) | 556 (574) |
| `wallet pay {busiest} 1 --wait committed` | 998 (1003) | 997 (1011) |
| `wallet pay {busiest} 1 --wait final` | 1002 (1015) | 1003 (1014) |
| `wallet address` | 22 (28) | 22 (23) |
| `wallet pending` | 26 (29) | 27 (30) |
| `wallet pay {busiest} 1 --id {id}` | 991 (1016) | 1001 (1026) |
| `wallet cancel unpaid-{id} --placed {now}` | 999 (1010) | 996 (1014) |
| `rules withdraw` | 1165 | 1161 |
| `rules propose` | 26 | 21 |
| `rules approve`, for 2 validators | 297 | 934 |
| The change, until in force | 1913 | 1869 |
| `deposit` | 566 (1001) | 901 (994) |
| `wallet withdraw` | 1011 (1096) | 1000 (1006) |
| `wallet claim` | 30 (35) | 22 (27) |
| `escrow` | 39 (47) | 28 (33) |
| `rules show` | 27 (33) | 26 (29) |
| `GET /v1/accounts/{payer}/exit` | 0.3 (0.8) | 0.5 (0.8) |
| `GET /v1/accounts/{payer}/orders` | 0.4 (1.3) | 0.6 (1.2) |
| `GET /v1/accounts/{payer}/orders/{key}` | 0.6 (1.4) | 0.6 (1.0) |
| `testnet`, 4 nodes | 67 | 2095 |
| `init` | 37 | 536 |
| `node`, empty disk until ready | 512 | 1352 |
| `node`, SIGTERM until exit | 72 | 53 |
| `node`, restart until ready | 255 | 944 |
| `apikey add` | 29 (35) | 25 (25) |
| `apikey remove` | 30 (33) | 31 (44) |
| `admit` | 27 (42) | 24 (25) |
| `register` | 116 (125) | 119 (124) |
| `group init` | 32 (32) | 32 (33) |
| `anchor`, until it answers | 47 (55) | 32 (35) |
| `group add`, 2 members | 4375 | 3549 |
| `group status` | 23 (26) | 25 (31) |
| `group replace` | 2761 | 2769 |
