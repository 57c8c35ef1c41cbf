# The audit after the last fixes for `3a79a525`

All of this ran on one machine of 32 cores, beside other work. One fix came later: [a kill between a proof and its block](bugs/kill-between-a-proof-and-its-block.md). Only the last row, and the reruns below, have it.

| Check | Commit | Result |
|---|---|---|
| A tester's record of clients' requests under faults, with three upgrades from `babb51e` under load | `1639898` | 13 parts passed, with about 9 million checks. The tester was a model that had not written the code. [Its results](../internal/lab/openbug/testdata/closing/RESULTS.md) list the promises that it left out. |
| `audit/run`, with the new seed 572606126 | `1639898` | Passed, through 15 resets |
| The 110 scripts of earlier rounds, with [the patch](outdated-scripts/README.md) | `4bf387b` | 105 passed. The other five passed through `former-defaults`. |
| The 146 newest scripts, with the patch | `4bf387b` | 132 passed, and 11 more through `former-defaults`. |
| The adapted copies of the last three | `6a4f30a` | All passed. The original `cancel-elsewhere-stops-another-payroll` still says that its bug shows, since a run now sends no row before its seal is final. |

Each script ran once, and without `--control`. Most of those that needed `former-defaults` ran at `6a4f30a`. The fixers ran the lists of the anchor, resets and disks with their controls, at earlier commits. One control of the anchor's did not pass.

## What did not go well

- In one of the tester's runs, 14 posts got no answer in 5 s during cuts and resets. Nobody traced that.
- `holders-trickle-the-fallback` once took 70 s against its bound of 66, at a load of over 100. Two scripts of stalled disks twice missed their stall on busy cores. All three passed in the run above.
- At that load `TestWorkersInNodeRepeatEachOthersOrders` once ran out of time. It costs the same CPU as before the last fixes, and then passed 11 times in a row.
- A fresh clone at `988383f` passed `go test ./...` on two busy cores in 23 minutes. The simulator took 593 s of Go's default 600, so the README's command now allows 30 minutes.
- Testers found new bugs in each round of fixes. The last fixes to the wallets, the fallback and damaged disks had no tester who aimed at them.
