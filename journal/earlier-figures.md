# Figures from before owners

These were the manual's figures at `d42cbc8`, with the first runs of joiners that borrow the state. Many cases have not been run since. [The manual](../docs/performance.md) has the current figures and the setups. Bold figures missed the target of their day, and ¹ marks one that was older still.

## A reset under load

On the reference setup, with the rate held before, through and after the reset. Views of the anchor lag by 0 to 4 s. The whole chain is replayed on the checker's ledger.

`kestrel load --phases 30000:2s:warmup,60000:2s:warmup,100000:4s:warmup,100000 --drill 24 --hold-at 40s`

| Payments a second | Held for | Rolled back | Steady p99 | Replay p99 | Reset wait | Target | The median validator |
|---|---|---|---|---|---|---|---|
| 30,000 | 145 s | 2.5 million | 1.34 s | 0.35 s | 1.33 s | 1.5 s | 0.33 core, 659 MB, 90 bytes a payment |
| 100,000 | 125 s | 3.2 million | 1.44 s | 0.42 s | 1.54 s | 2 s | 0.62 core, 849 MB, 88 bytes |
| 100,000 ¹ | 190 s | 3.1 million | 1.48 s | 0.37 s | 1.83 s | 2 s | 0.61 core, 861 MB, 88 bytes |
| 100,000 ¹ | 120 s | 2.6 million | 1.53 s | 0.43 s | **2.28 s** | 2 s | 0.64 core, 878 MB, 88 bytes |
| 140,000 ¹ | 170 s | 3.4 million | **49.6 s** | 0.38 s | **infinite** | 2 s | 0.80 core, 1,697 MB, 126 bytes |

At 140,000 the cluster fell behind and committed 123,000 a second. Of 24.5 million payments, 1.95 million had not committed 20 s after the load ended.

The replay hardly grows with depth, because the head state is kept and one block names the last orphan. [The journal](rollback-state.md) compares that with executing the payments again.

## Bad resets

On the reference setup. The payments are loaded at 40,000 or 100,000 a second, and the reset comes at 3,000 a second.

| Case | Rolled back | Replay p99 | Reset wait | Target |
|---|---|---|---|---|
| 51 newcomers with 35% of the new stake start empty at the deadline | 2.5 million | 4.15 s | 4.76 s | 5 s |
| The same, at 100,000 a second throughout | 3.5 million | 4.20 s | **27.7 s** | 10 s |
| The old set of 75 is dead, and 75 followers take over | 2.3 million | 0.54 s | 5.94 s | 6 s |
| All are killed 5 s before the deadline, lose their page cache, and start 1.5 s before it | 2.6 million | 3.44 s | **5.50 s** | 3.5 s |
| A region with 32% of the stake is cut off for 10 s at 30,000 a second, with no reset; the p99 of 35 s ¹ | | | **3.03 s** | 3 s |

Nothing commits while the old set is dead and the deadline has not come. Payments sent then waited up to 26 s, and are not in that row's reset wait.

### On one machine

Each row is a file in `bench/scenarios/`, with 5 to 12 nodes of two cores on one machine and 80 ms round trips. A reset rolls back about 2.6 million payments, comes at 3,000 a second, and is seen up to 4 s apart. The figure is the reset wait unless the row names another. No run broke a promise or revoked a receipt.

The machine's 32 cores were shared with other work, so each run gives in brackets the higher of the load averages at its start and end. Rows that need two whole cores a node did not get them, and **their targets have not been shown to be met**. The journal has [what one cold node needs](cold-joiners.md) and [what limits the fallback](bad-resets.md#the-fallback).

| Scenario | Target | Runs, in seconds |
|---|---|---|
| `reset-proposer-hangs`: the first proposer after the fork block | 2.5 s | 1.34 (78), 1.35 (53), 1.61 (81) |
| `reset-hostile-fifth`: its longest runs were 2, 4 and 2 turns | 1.4 s, and 2.5 s a turn | 3.12 (68), 3.17 (79), 3.19 (55) |
| `reset-silent-old-set` | 6 s | 5.53 (74), **6.59** (123), **6.69** (116) |
| `reset-power-cut`: all are killed, so the page cache stays warm | 4 s | 3.84 (51), **5.82** (72), **6.76** (55) |
| `reset-cold-third`: 37% of the new stake; an idle machine without IFMA | 5 s | 4.04 |
| `reset-cold-set`: all of it; the same machine | 15 s | **34.5** |
| `reset-fallback`: from the holders' start to the last payment | 20 s | **34.5** (53), **35.8** (75), **44.4** (85), **45.4** (73) |
| `reset-cold-hostile-twice`: longest hostile runs of 3 and 2 turns ⁴ | 8 s, and 2.5 s a turn | **21.0** (69), **30.7** (123) |
| `peak-region-cut`: 32% of the stake at 30,000 a second, with no reset; the p99 | 3 s | 2.30 (75), **4.22** (72), **7.79** (85) |
| `empty-disk`: until it votes, on a running chain ⁵ | 15 s | 9.47 (79), **over 15** (103), **over 15** (116) |

⁴ In two more runs the second deadline was met, and the one reset's wait was 11.0 s (78) and 16.7 s (103).

⁵ In the two slow runs the cluster could not carry the scenario's 58,000 a second even before the fault, and was stopped with payments still waiting.

## Rate against p99

On the reference setup, with rates stepped up in one run for each column: 12 to 15 s a step for Kestrel, at a block a second, and 15 to 20 s for CometBFT v0.38.27, with a `timeout_commit` of 200 ms. Short steps flatter: [100,000 a second](#a-reset-under-load) is the highest rate that has held for two minutes. CometBFT ran on another set of such machines, with 4-core clients, and [bench/](../bench/README.md) has its app and tuning.

| Offered a second | Kestrel, from two of the three clients ¹ | Kestrel with IFMA turned off | CometBFT |
|---|---|---|---|
| 3,000 | 1.28 s | | 1.23 s |
| 6,000 | | | 1.98 s |
| 9,000 | | | 5.84 s; 7,400 committed a second |
| 20,000 | | 1.33 s; 0.61 core | |
| 30,000 | | 1.50 s; 0.81 core | |
| 45,000 | | 2.05 s; 1.11 cores | |
| 60,000, straight from 3,000 | 3.48 s | | |
| 100,000 | 1.46 s; 0.63 core | | |
| 125,000 | 2.48 s; 0.75 core | | |
| 150,000 | 2.99 s; 0.85 core | | |

`GODEBUG=cpu.avx512ifma=off` turns IFMA off. With it on, each further payment costs **4.4 µs** between 100,000 and 150,000 a second, against a target of 3.5. In a batch of 2,048 a signature takes 1.2 to 1.5 µs, which is a ninth of curve25519-voi's time; [the journal](signatures-in-lanes.md) has other sizes and forgeries.

| At 3,000 a second ¹ | Target | Kestrel | CometBFT |
|---|---|---|---|
| p99 at a block a second | 1.4 s | 1.28 s | 1.72 s, with a `timeout_commit` of 600 ms |
| The median validator then | 0.2 core, 600 MB | 0.10 core, 469 MB, 0.45 MB/s sent | 0.66 core, 1,080 MB, 5.64 MB/s |
| p99 with `--block-interval 0s`, over 20 s, at 0.23 core | 0.48 s | **0.50 s** | 0.97 s, with a `timeout_commit` of 100 ms |

## Not measured

- **1,000 validators** have run only in the simulator. There a block costs a node 132 messages, and the first fresh batch comes 0.84 s after a deadline.
- 50 machines of 8 cores, and the bytes sent with hostile relays.
- These were measured only on the previous release: a reset after a true 800 s at 3,000 a second (1.34, 1.35 and 1.40 s), a tenth of the stake down (a p99 of 1.37 s), a restart with 800 blocks unanchored (4.6 to 5.3 s), 40 million wallets (1.12 s, at 4,160 MB a node) and 3,794 blocks discarded (0.13 s, with 100 ms blocks).

## Calls and commands

`bench/timings` times every call and command from one client on loopback, against two validators that have taken 3,000 payments a second for a minute and still do. `{busiest}` sends a tenth of them. The table sums up one run on a busy machine with 32 AMD EPYC cores, with each process held to 4 threads.

| Median ms | 1,000 wallets | 4 million |
|---|--:|--:|
| Any call not below, at a node or the anchor | under 1 | under 1 |
| A payment's proof | 3.3 | 2.5 |
| A page of `{busiest}`'s payments; one of 1,000 | 1.9; 14 | 1.6; 11 |
| A page of another account's | 2.9 | 0.5 |
| A batch of 3,000; its IDs | 6.2; 2.4 | 8.5; 2.0 |
| `/metrics` | 3.8 | 10 |
| A post of 1,000 in JSON | 24 | 18 |
| `version`, `status`, `register`, `wallet new`, `balance`, `receipt` | 16 to 30 | 13 to 27 |
| `wallet history {busiest}`; 1,000 rows; all as CSV | 50; 313; 6,331 | 38; 242; 5,250 |
| `wallet pay`; until final | 1,002; 2,001 | 1,004; 2,001 |
| `devnet`, until ready | 221 | 6,556 |
| `testnet` of 4 nodes; `init` | 73; 26 | 4,735; 1,407 |
| `node` until ready, from an empty disk; after a restart | 547; 377 | 1,693; 1,056 |
| `node`, SIGTERM until exit | 77 | 65 |

- `testnet` and a new `devnet` derive every test wallet's key. `testnet --accounts FILE` reuses the result.
- `wallet pay` waits for the next block, and `wallet history` checks a proof for each row.
- A block is found by its hash with a search, which takes 5 ms among a million, so ask by height if you can.
