# Waiting for the silent

## The problem

With blocks of 200 ms, a lost proposer cost 1.09 s, and each of a lost site's further turns the same until 1.5 s had passed. An owner took as long to be left, a batch that was asked of a dead peer 1.2 s, and the load waited 3 s for a node. The target for the whole path is 1.5 s.

## The options

**Shorter deadlines** were tried first, as fixed values: a proposal by 350 ms and the round by 800. Among 12 the median run fell from 2.7 to 1.4 s, but on starved cores one height took eight rounds and 6.6 s.

**Measured deadlines** were the plan, and were not built. What a round measures is small blocks that succeeded, and the next may be a backlog, a payroll or an instalment. A timeout makes the next batch smaller, so the backlog grows. With a third of liars voting nil, one honest voter's early timeout fails a round. Each of these needed an exception.

**Measured silence** is what was built. The deadlines stay, so whatever is heard keeps the time that it had, and the bounds on hostile turns are untouched. Only one question must be answered quickly, which is whether a validator is there, and its answer does not depend on the batch.

| Rule | Why |
|---|---|
| A pulse of 200 ms while a block is due | Without it a stall silences everyone alike, and the next dead proposer costs a second wait. Votes stand in for it, and it ends 3 s into a stall. |
| The wait is the age within which over half of the stake is heard, or the pulse, plus 400 ms | Real machines stall for 300 ms. A quorum's age was rejected: with 30% lost it is the slowest survivor's, and would grow just when it matters. |
| A false alarm doubles the wait for that peer alone | A liar that is always just late would otherwise hold everyone's at the cap. |
| Probation is the validator's own word, on the testimony of most of the stake | An observer's own list differs from its neighbour's on lossy links, and with a bare quorum 4% of the stake can then fail any turn. Hostile collectors could also fill it. |
| A payment's node calls the others out of a rest | A pulse from the resting proposer would be simpler, but adds four broadcasts a second to an idle chain. |
| `Live` and `Serves` keep 2.5 s | The carry's waits and the loans go by them, and a holder with a full link must not lose its orphans' receipts. |

## What it gains

These are from the simulator, with the four sites' delays and the default pace. They are waits to a commit, for clients outside the fault, and `final` takes about 0.15 s more.

| Fault, among 10 | p99 of the worst 10 s, by offers | Through owners |
|---|---|---|
| A proposer freezes | 0.92, 0.96 | 0.96, 0.97 |
| Its disk hangs | 0.97, 1.00 | 1.03, 1.06 |
| A site freezes | 0.47, 0.89 | 0.59, 1.02 |
| A site is cut off | 0.47, 0.90 | 0.62, 0.73 |
| A site is mute | 0.44, 0.89 | 0.75, 0.99 |

- A site that flaps four times makes one stall.
- With a tenth of the nodes always stalled for 100 to 300 ms, no round failed in two runs of 20 s among 10, or in 5 s among 40 and among 150. An hour was not run.
- With a site lost and the rest stalled half of the time, for up to 700 ms, 32 to 37 blocks took 7 to 14 failed rounds. The lost site has three turns in ten.
- With those short stalls and a site lost, the wait was 1.24 and 1.47 s among 40, and 1.86 s among 150. Silence is found in 0.62 s there too. The rest comes of a quorum that can spare only one survivor in twenty, while two are stalled.

The first runs on real processes missed the target. Each scenario had four cores of a machine that ran eight at once, and the chain still went through owners at 3,000 a second, with three blocks a second and a median wait of 0.6 to 1 s.

| `bad-day-` | Worst final wait | Failed rounds | Elections |
|---|---|---|---|
| `mute-site` | 1.95, 2.08, 1.88 | 18 to 23 | 1 |
| `sites-apart` | 1.72, 2.22, 1.95 | 1 | 0 |
| `flapping` | 1.67, 2.10, 1.66 | 35 to 41 | 1 |
| `lossy` | 1.67, 1.91, 1.62 | 1 | 0 |
| `freezes` | 1.54, 1.49, 1.56 | 17 to 20 | 2 |
| `site-lost` | 1.93, 1.79, 1.82 | 43 to 57 | 1 |
| `site-lost-reset` | 1.51, 1.88, 1.23 | 28 to 35 | 1 |
| `sites-apart-reset` | 2.22, 2.60, 2.40 | 1 | 0 |

## What went wrong

- **A node that missed one proposal never voted again.** It dropped the next, whose parent it did not know, and pulled a commit, a header and a batch for each height, 400 ms behind. With blocks of a second it had caught up in between. It showed only when a second site was lost, and the quorum needed the first: 1.77 s. Early proposals are now kept.
- The same test showed requests that waited 1.2 s for a source which was known to be silent.
- Only absences of a second at first brought probation, for fear of false alarms. A majority's testimony is the guard against those already, and the short stalls of a robbed machine were what made the p99 among 150.
- Each passed-over turn cost about 150 ms among 150 with a site down, and three in a row came within 20 blocks. A run of them is now one hop.
- Four directed tests had rested on chance, such as a hello in flight or a disk's last reading, and failed when the messages moved.
