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

## Against `e4c9d77`

The same set-up ran `e4c9d77` and `bda2a31` in turn, three times each. The manual has the later build's figures. The earlier one still had the shorter wait for reports, which [could revoke receipts](bugs/silent-holder-gets-no-wait.md).

| Scenario | `e4c9d77` |
|---|---|
| `calm-day` | 1.90, 1.49, 1.56 |
| `calm-day-free-interval` | 1.16, 1.01, 1.09 |
| `bad-day-reset-short` | 3.09, 1.58, 1.57 |
| `bad-day-anchor-leader` | 2.82, 2.75, 2.56 |
| `bad-day-site-lost` | 3.80, 3.06, 3.06 |
| `bad-day-site-lost-reset` | 1.76, 1.87, 1.82 |
| `bad-day-site-and-reboot` | 7.75, 5.90, 24.62 |
| `bad-day-rolling-reboot` | 2.14, 2.17, 2.29 |
| `bad-day-power-cut` | 16.53, 19.57, 14.43 |
| `bad-day-slow-disks` | 3.12, 2.59, 3.09 |
