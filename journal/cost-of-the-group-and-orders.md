# What the anchor's group and orders cost at 3,000 payments a second

`475e369` puts the anchor on Raft, adds orders to the ledger and the pool, waits for a quorum before it signs a fork block, and has one way to transfer. None of that was meant to change the speed, so `bench-reset` ran on it and on `10d83d2` in turn, three times each. The machine had 32 cores without AVX-512 IFMA, and did nothing else. The scenario has one member in its anchor, and pays by nonce.

All six runs passed. In the third pair the machine's host was busy, more so during `10d83d2`'s run.

| Figure | `10d83d2` | `475e369` |
|---|---|---|
| Reset wait | 1.10, 1.10, 1.56 s | 1.11, 1.12, 1.24 s |
| p99 to `committed` | 1.11, 1.11, 1.31 s | 1.11, 1.11, 1.16 s |
| p99 to `final` | 8.98, 8.11, 7.90 s | 8.00, 8.94, 8.36 s |
| The new fork's first block | 0.03, 0.04, 0.32 s | 0.06, 0.04, 0.08 s |
| A validator's CPU for a payment | 53.3, 53.3, 62.7 µs | 53.7, 53.7, 56.0 µs |
| A validator's memory | 477, 477, 484 MB | 479, 483, 479 MB |

No difference is larger than the spread between runs. High rates, orders and a group of three were not compared.
