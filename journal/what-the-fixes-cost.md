# What the fixes for `3a79a525` cost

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

`audit/run` passed at `3d1ea5b` with the new seed 239470040, on four busy cores.

## At `1684337`

The method was the same, with the fallback and a payroll in place of the power cut and the overload.

| Scenario | Figure | `babb51e` | `1684337` |
|---|---|---|---|
| `calm-day` | Worst final wait | 1.35, 1.35, 1.39 | 1.33, 1.37, 1.38 |
| `bad-day-reset-short` | Worst final wait | 1.48, 1.41, 2.00 | 1.47, 2.02, 1.38 |
| | Reset wait | About 1.17 | About 1.17 |
| `reset-fallback-small` | The replay, from the holder's return | 18.8, 18.3, 16.6 | **42.3, 29.0, 35.2** |
| | Reset wait | 29.3, 29.0, 31.3 | **53.4, 39.9, 59.7** |

So the run of 2 s in a short reset is not new. The payroll gave no figure, since `bench/timings` counted its seal as a row, and panicked.

## A payroll, at `199434d`

`bench/timings -payroll 100000` ran at both commits in turn, three times each, alone on eight cores of an AMD EPYC.

| Seconds | `babb51e` | `199434d` |
|---|---|---|
| `wallet pay --file` | 7.1, 7.7, 8.0 | 8.9, 9.0, 7.7 |
| The next month's | 8.7, 6.9, 8.5 | 10.7, 9.8, 8.5 |
| Until `committed` | 5.9, 7.0, 6.0 | 9.4, 7.7, 7.7 |
| `wallet history --csv` | 3.6, 3.6, 4.2 | 4.4, 4.4, 3.5 |
| Go's `PayMany` | 5.2, 4.7, 5.9 | 6.3, 6.9, 6.0 |
| TypeScript's `payMany` | 9.8, 8.8, 9.4 | 13.0, 11.4, 11.7 |
| Its repeat | 4.6, 4.8, 4.2 | 5.8, 6.3, 5.9 |
| TypeScript's pages of `history` | 3.1, 3.3, 3.2 | **6.5, 6.5, 7.3** |

A payroll takes 1 to 2 s longer, which fits the wait for its seal. TypeScript's history takes twice as long, and now reads two nodes where it read one. We profiled neither.

## Why the fallback takes twice as long

On four cores of a busy machine the gap was wider: 80 and 94 s, against 24 in one run of `babb51e`. We profiled the three nodes in the run of 94 s. `Pool.owe` had 45% of their CPU, and the line's `purses` 32%, against 14% for signatures.

The cause is the fix that [keeps each sender's sequence](owed-in-sequence.md). The line must know whether a payment that had failed would now be covered. To tell, it works out the balances after all earlier picks. A line that has done so can't be kept for the next block, so every block lines up all the owed payments again. One overdraft among them is enough, and the scenario's load has many.

We kept the fix, since without it a failed payment takes the money of one that had paid. The hold is not at risk, since time in which the owed payments fill a batch does not count against it.

Not built: most overdrafts exceed their sender's balance plus all that the picks bring it. A small table of sums by payee could rule those out with no purses, and the line could then be kept, unless the block had a deposit.
