# The baseline

Commit `ae65305` is the first on which `scenarios/bench-reset.toml` was run, and it passed. The peer protocol has changed since, so later builds are compared by running each checkout's own binary on the same file.

One run, seed 413599508174055: 51 nodes on one 32-core AMD EPYC virtual machine, over loopback. Other builds and tests shared the machine (load average 170 at the start, 38 at the end), so the waits are no best case. It took 228 s.

| Figure | Result |
|---|---|
| Committed a second | 2,999 |
| Steady wait, p50; p99; longest | 0.78; 1.32; 1.60 s |
| Wait to final, p99 | 3.23 s |
| Blocks discarded; payments rolled back; receipts revoked | 125; 375,006; 0 |
| Replay p99 | 0.20 s |
| Live p99, and so the reset wait | 1.39 s |
| Deadline to first block; to anchored | 0.09; 0.12 s |
| A validator, median: cores; memory; sent | 0.14; 488 MB; 1.09 MB/s |
| Disk, a validator | about 200 bytes a payment |

The reset wait is barely above the steady p99, because the replay is done in a fifth of a second and live payments then wait for the next one-second block as usual. This commit already keeps the carried tip's state through a reset, so it is not a baseline for the plain rollback. The nodes see the anchor 0 to 4 s late, but with the relay on and no network delay they all learn of the deadline from the fastest reader within milliseconds.

## Against a later build

Three runs each, alternately, on a 32-core machine that ran nothing else. All six passed, with nothing revoked or lost.

| Figure | `ae65305` | `1a6cda9` (parts streamed ahead) |
|---|---|---|
| Steady p99, s | 1.229, 1.228, 1.212 | 1.136, 1.148, 1.336 |
| Replay p99, s | 0.057, 0.053, 0.050 | 0.047, 0.047, 0.123 |
| Live p99, s | 1.230, 1.212, 1.230 | 1.131, 1.128, 1.136 |
| Cores a validator | 0.157, 0.154, 0.149 | 0.154, 0.156, 0.168 |
| MB/s sent a validator | 1.08, 1.08, 1.09 | 1.12, 1.12, 1.11 |

In the third run of `1a6cda9` the host was contended: its virtual CPUs waited 874 s, against 15 to 46 s in the others.

The same again, against `d0b5258`:

| Figure | `ae65305` | `d0b5258` |
|---|---|---|
| Steady p99, s | 1.25, 1.22, 1.22 | 1.13, 1.13, 1.13 |
| Replay p99, s | 0.11, 0.06, 0.06 | 0.05, 0.06, 0.06 |
| Live p99, s | 1.26, 1.21, 1.23 | 1.12, 1.13, 1.13 |
| MB/s sent by the busiest validator | 1.10, 1.09, 1.09 | 1.20, 1.32, 1.24 |

The changes for [large sets](large-sets.md) seem to cost a small set a little. On `bench-peak`, taking turns, the steady p99 was 1.47, 1.31 and 1.31 s before them (`e61bc4b`), and 1.54, 1.34 and 1.36 s after. The host was contended during the first pair.
