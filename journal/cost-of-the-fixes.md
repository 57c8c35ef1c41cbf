# What the fixes since `bc27dc4` cost in speed

Each comparison ran the two commits in turn, three times each, on one 32-core machine that did nothing else.

## `bench-100k`

The processor lacked AVX-512 IFMA, so 100,000 a second overloaded it. **All twelve runs missed the scenario's limits**; the promises held in each. They compare the commits in overload, and say nothing of the rate that a faster processor holds.

| Commit | Committed a second | Wait, in seconds |
|---|---|---|
| `bc27dc4` | 44,800, 51,600, 48,800 | Reset wait 131, 101, 107 |
| `733668f` | 44,400, 44,700, 50,300 | Reset wait 132, 128, 115 |
| `bc27dc4` | 44,500, 51,400, 47,100 | Live p99 114, 111, 123 |
| `3c342d4` | 48,400, 47,600, 44,200 | Live p99 112, 114, 121 |

The first run of the third row reported 1,401,905 payments lost: see [the starved load](bugs/starved-load-commits-nothing.md).
