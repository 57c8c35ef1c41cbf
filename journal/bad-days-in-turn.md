# The calm and bad days, before and after

Two builds ran in turn, three times each, on a machine of 32 cores without IFMA. The earlier, `2f4e244`, has the anchor's group and the scenarios, but none of the work on finality, reboots or slow validators. The release `10d83d2` can't play these scenarios, since it has no group. The later build was `2274ba6`, and [the manual](../docs/performance.md#the-wait-for-final) has its figures.

Eight scenarios ran at once, each on four cores of its own. No promise broke in any run.

| Scenario | The earlier build's worst final wait, in seconds |
|---|---|
| `calm-day` | 8.66, 8.84, 10.08 |
| `calm-day-free-interval` | 7.00, 8.58, 6.90 |
| `bad-day-reset-short` | 9.15, 8.51, 7.60 |
| `bad-day-anchor-leader` | 9.24, 9.19, 10.11 |
| `bad-day-site-lost` | 11.15, 12.92, 13.08 |
| `bad-day-site-and-reboot` | None: a step of the scenario, since mended, ended each run |
| `bad-day-power-cut` | 73.06, 31.72, 34.97 |
| `bad-day-slow-disks` | 11.23, 15.69, 14.61 |

In the later build's first run, the machine's cores waited 143 s in all for their host, against 9 s and 1 s in the others.

The two days that end in a backlog took far longer here than on a machine with IFMA, though finality paused for no more than 6.3 s. The likely cause is that twelve nodes check the same backlog on four cores. That was not profiled.
