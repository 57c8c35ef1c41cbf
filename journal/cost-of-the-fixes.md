# What the fixes since `bc27dc4` cost in speed

Each comparison ran the two commits in turn, three times each, on one 32-core machine that did nothing else.

## `bench-reset`

All six runs passed. The processor lacked AVX-512 IFMA.

| Figure | `bc27dc4` | `7d2898d` |
|---|---|---|
| Reset wait | 1.10, 1.10, 1.10 s | 1.11, 1.10, 1.10 s |
| p99 to `committed` | About 1.11 s | About 1.11 s |
| p50 to `final` | About 2.1 s | About 6.0 s |
| p99 to `final` | 3.09, 3.07, 3.07 s | 8.74, 8.09, 7.87 s |
| The new fork anchors after | 0.03 s | 2.57 to 2.77 s |
| A validator sends | 0.45 to 0.48 MB/s | 0.49 to 0.51 MB/s |
| A validator uses | 0.16 core, about 476 MB | The same |

Finality is the price of a restored anchor that keeps every final block. The anchor logs a proof only once a quorum has saved its notice, and this scenario has validators read the anchor up to 4 s late.

## `bench-100k`

The processor lacked AVX-512 IFMA, so 100,000 a second overloaded it. **All twelve runs missed the scenario's limits**; the promises held in each. They compare the commits in overload, and say nothing of the rate that a faster processor holds.

| Commit | Committed a second | Wait, in seconds |
|---|---|---|
| `bc27dc4` | 44,800, 51,600, 48,800 | Reset wait 131, 101, 107 |
| `733668f` | 44,400, 44,700, 50,300 | Reset wait 132, 128, 115 |
| `bc27dc4` | 44,500, 51,400, 47,100 | Live p99 114, 111, 123 |
| `3c342d4` | 48,400, 47,600, 44,200 | Live p99 112, 114, 121 |

The first run of the third row reported 1,401,905 payments lost: see [the starved load](bugs/starved-load-commits-nothing.md).
