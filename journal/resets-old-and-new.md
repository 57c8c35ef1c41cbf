# Resets, old and new

`7757f6f` ran in turn with an earlier build, three times each, on a machine of 32 cores without IFMA. Each build used its own load, and figures are in seconds.

## Against the first version

| `bench-reset` | `ae65305` | `7757f6f` |
|---|---|---|
| Reset wait | 1.24, 1.22, 1.24 | 1.08, 1.09, 1.08 |
| Of which the replay | 0.06 in each | 0.09 in each |
| p99 to final, over the run | 3.17, 3.16, 3.17 | 1.10, 1.11, 1.11 |
| A validator's cores, memory and upload | 0.16, 488 MB, 1.09 MB/s | 0.13, 449 MB, 0.51 MB/s |

## Against the last release

The two scenarios ran side by side, on 16 cores each. The host was busy during the second pair, and far more so during the old build's run.

| | `10d83d2` | `7757f6f` |
|---|---|---|
| `reset-cold-third`: reset wait | 3.24, 5.46, 3.40 | 2.30, 2.47, 2.19 |
| Its p99 to final, with nothing excused | 43.7, 69.1, 43.8 | 21.1, 23.8, 21.4 |
| `reset-fallback`, from the holders' return | 64.6, unfinished after 158, 58.5 | 18.8, 25.3, 19.2 |

The new build fails both scenarios' limits, which are 12 s to final and 13 s. Smaller runs with three nodes had given 9.6 and 13.9 to 17.8 s, which was too kind.
