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

On real processes most bad days still miss 1.5 s. These are three runs each, among 12 on four cores, with eight scenarios at once on the machine. The host took most from the first run.

| Scenario | Worst final wait | Failed rounds, with the turns passed over | Elections |
|---|---|---|---|
| `calm-day` | 0.78, 0.75, 0.72 | 1 | 0 |
| `reset-short` | 1.08, 1.03, 1.03 | 1 | 0 |
| `site-returns` | 1.26, 1.41, 1.27 | 78 to 83 | 0 |
| `freezes` | 1.59, 1.40, 1.38 | 18 to 23 | 2 |
| `anchor-leader` | 1.66, 1.54, 1.45 | 1 | 4 |
| `slow-disks` | 1.71, 1.44, 1.29 | 33 to 40 | 0 |
| `flapping` | 1.88, 1.59, 1.52 | 34 to 47 | 1 |
| `mute-site` | 2.52, 1.66, 1.48 | 20 to 31 | 1 |
| `site-lost` | 2.12, 1.82, 1.88 | 43 to 47 | 1 |
| `lossy` | 2.23, 1.72, 1.77 | 1 | 0 |
| `sites-apart` | 2.78, 1.68, 2.09 | 1 | 0 |
| `site-lost-reset` | 1.90, 1.22, 2.08 | 19 to 31 | 1 |
| `sites-apart-reset` | 2.00, 3.22, 2.52 | 1 | 0 |

None had a reset that it did not force. An earlier build, whose chain went through owners at this rate, took 1.2 to 2.6 s in eight of these. The misses were not traced, so these causes are guesses:

- A calm day already takes 0.75 s here, and a failure adds about 0.7.
- Sets of 32 or fewer have no collectors, so two sites go through a third only once their links have timed out.
- A restarted node gets no probation, and each of its turns costs 0.4 s until it is level. Three of six runs of `site-lost` were worst at the site's return.
- The one failed round of each calm run may be the chain's first.

## What went wrong

- **A node that missed one proposal never voted again.** It dropped the next, whose parent it did not know, and pulled a commit, a header and a batch for each height, 400 ms behind. With blocks of a second it had caught up in between. It showed only when a second site was lost, and the quorum needed the first: 1.77 s. Early proposals are now kept.
- The same test showed requests that waited 1.2 s for a source which was known to be silent.
- Only absences of a second at first brought probation, for fear of false alarms. A majority's testimony is the guard against those already, and the short stalls of a robbed machine were what made the p99 among 150.
- Each passed-over turn cost about 150 ms among 150 with a site down, and three in a row came within 20 blocks. A run of them is now one hop.
- Four directed tests had rested on chance, such as a hello in flight or a disk's last reading, and failed when the messages moved.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

| By | The validator |
|---|---|
| At once | prevotes and precommits nil if the proposer is gone, silent or slow. A proposer that says that it is behind gets 0.4 s. |
| 1 s | prevotes nil, unless the batch or its parts are arriving |
| 1.6 s | prevotes nil, even if they are still arriving |
| 1.85 s | precommits nil, once a quorum has prevoted. It has until 2.1 s to get a block with a prevote quorum. |
| 2.1 s | *wishes* for the next round, once a quorum has precommitted |

A quorum that comes late still leaves 0.2 s for the other votes, but nobody waits for them if the block would need a silent validator's. The clock stops, for up to 8 s, while a voter waits only for its own cores. Unless a quorum has prevoted for the batch, the clock stops only if little work is left. Otherwise a hostile proposer could hold voters up with a full batch for nothing.

Each round that fails with its proposer present makes the next batch smaller and [simpler](owners.md#credit-failures-and-relays), even across an idle block that it brings.

A validator is *silent* once it has been unheard for 0.4 s longer than most of the stake usually is, which makes about 0.6 s. So the wait grows by itself on a slow network or starved cores, and liars can't move it past honest nodes' times. One that is heard again just after that gets twice as long for a while. The wait is at most 1.5 s, and is always that in a carry, in a replay, and until protocol 8 is on. Time in which the observer was itself stalled counts against nobody.

A validator is *slow* while its own status says so. It says so while its writes keep waiting for its disk, or committed batches for its cores, and for a short time afterwards. It also says so from when its ledger is 2 s behind the chain until it has caught up, and on *probation*. Each node that hears it again after a silence tells it, and once over half of the stake has, it stands aside until it has been in step for 8 s. Each relapse doubles that, up to about a minute, so a site that comes and goes, or a machine that keeps stalling, costs one wait. A node never says that it is slow in a carry or a replay, since it may be the only holder of the orphans.

Nodes pass over the turn of a silent or slow validator in one hop, even three in a row, ask others for what they had asked of a silent one, offer payments to the next proposer, and hand them to [the next owner](owners.md#credit-failures-and-relays). A slow validator still votes, and still hands over its own clients' payments. Nobody is passed over unless the rest are a quorum, so nothing changes if all disks are slow or the observer's own link is bad. In a large set, a proposer must miss two heartbeats.

A liar that says it is slow loses only its own turns and senders, as it could by leaving. The turns of slow validators count like the turns of validators that are down, so liars have a larger share of the rest.
