# What the round of fixes costs

We ran four of `bench/scenarios/` at `babb51e` and at `3d1ea5b`, in turn, three times each. The four ran side by side on one quiet machine, with eight cores of an AMD EPYC each. Times are in seconds.

| Scenario | Figure | `babb51e` | `3d1ea5b` |
|---|---|---|---|
| `calm-day` | Worst final wait | 1.34, 1.47, 1.47 | 1.48, 1.44, 1.38 |
| `bad-day-reset-short` | Worst final wait | 1.42, 1.46, 1.36 | **2.03**, 1.39, 1.43 |
| | Reset wait | 1.17, 1.16, 1.18 | 1.17, 1.18, 1.18 |
| `bad-day-power-cut-witnessed` | Worst final wait | 4.33, 3.28, 3.17 | 3.16, 4.23, 3.27 |
| `overload-twice` | Committed a second | 19,590, 19,605, 19,614 | 19,592, 19,610, 19,601 |
| | Worst final wait | 44.1, 44.8, 43.1 | 45.8, 44.8, 45.0 |

The wait in overload is about 1 s longer. We did not look for the cause of the 2.03. The other figures differ by less than one run does from the next.

A large payroll, the fallback and the highest rates were not measured, nor any fix after `3d1ea5b`.

`audit/run` passed at `3d1ea5b` with the new seed 239470040, on four busy cores.
