# Where the reviews' other leads were settled

Models wrote these down while reviewing the protocol. Each is settled by reading, unless a run is named.

| Lead | Outcome |
|---|---|
| Cold joiners delay payments by up to 21 s, and finality by 30 s | A miss of a speed target. Blocks commit and anchor within promise 5, and nothing is lost. |
| Cheap seats as collectors slow blocks to 1.5 s | Only slower. Votes go straight when a block is late, in time for its round. |
| Liars can use up a joiner's two loans | Only slower. It replays while idle blocks go on, and [its own checks](slow-cores-time-the-carry-out.md) no longer run the carry's waits out. |
| Replayed envelopes can hide a validator whose clock was set back | True, for as long as its clock had been ahead, about 5 s. It counts as late meanwhile. Not run. |
| An abandoned loan may get an honest origin of runs barred | True, for a node that also trails the anchor. A run is only a cache, and a bar lapses, so it costs pulls. Not run. |
| Runs that are sent again to joiners have three gaps | The same: payments are recalled, and the review's own run had all paid within 6 s. |
| Rounds may fail on machines that are short of CPU | Not measured. Each failure halves the next batch, so blocks go on. |
| Voters don't guard the nonce of a revoked payment that waits behind a gap | No rule could. Only its sender can fill the gap, and may just as well let it expire. |
| Coalition seeds 88201194 and 99000165, load seeds 127000021 and 127000054 | All pass when run. Seeds play differently after any change, so that proves no cause. The first was [a slow line](slow-line-misses-the-ten-seconds.md). Load seed 127000025 is among the regressions. |

## What the simulator's checks excuse

| Excuse | Now |
|---|---|
| Up to a rota of honest turns that fail before the first block, on a slow graph | Taken back. 2,200 coalition seeds did not need it. |
| The sum of a hostile old set's holds | [Taken back](hostile-old-sets-holds-add-up.md) |
| 2.5 s for each hostile turn | Stays, since [no fix is possible](hostile-turns-miss-the-ten-seconds.md). |
| The last 30 s of registrations, with long epochs | Stays. The cursor rests by design, and promise 3 is checked apart. |
| An idle block counts as the first | Stays. Promise 5 owes blocks, and payments are owed after it. |
| A revocation, if a wait began before a quorum was healed | Stays. It is used in 20 seeds of 3,000, and never covers a holder that gives its block up. We built a stricter check, in which the wait for reports excuses nothing that a voter had itself reported. It passed the same 3,000 seeds, and passed them too with voters that gave up any download after 4.5 s, so it was dropped. Few seeds leave a block with only slow holders, and directed tests check those receipts themselves. |
