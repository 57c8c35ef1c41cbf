# Heirs, and silence that is found sooner

## The problem

Among 150, [a lost site cost 2.2 s](failovers-and-returns.md#what-a-lost-site-still-costs), all in one height, and two sites that lost only each other waited for their links to time out. The target is 1.5 s.

## The lost height

| Cost | Cause | Mend |
|---|---|---|
| 0.25 s | The large sites found the proposer silent late. Its last votes came after a quorum's, so collectors held them for 150 ms, and silence counted from their arrival. | A word that has lingered counts from before that. Pulses no longer linger, or the living would seem as old. |
| 0.6 s | The next proposer was offered the whole backlog only then, and checked it, sent it, and waited for voters to check it. | A proposer whose pulse is 100 ms late is *overdue*. Offers then go to its *heir*, which sends them on in parts for its own round, and voters check those. |
| | Each round that was passed over had all that waited offered again to the same proposer. | A turn keeps its name while those before it are passed over. |
| 0.2 s | A whole site got the margin that is meant for one machine's stall. | Three or more validators with a fifth of the stake that stop together get half of it. Those that were lost earlier don't count. |

Being overdue costs a validator no vote, and an heir signs no proposal early. We considered that, since it would save another hop. But a hostile proposer could then seem silent to its heir alone, get some voters locked, and so spoil an honest round. Nobody executes an heir's parts early either: the ledger has one draft at a time, and the first proposer may yet speak.

Liars with a fifth of the stake can shorten the wait for a stalled proposer from 600 to 400 ms, and no further. A second reading found a cost too. When three of ten froze together for 225 to 900 ms, 24 times, the simulated wait rose from 0.96 and 0.98 s to 1.14 and 1.02, probably because a false alarm lengthens the next wait.

These are waits to a commit in the simulator, at the p99 of 10 s, for clients outside the lost site. A signature costs what it would at 3,000 a second on a robbed machine. The first three mends were not timed apart.

| Set | Before | With the first three | With the fourth too |
|---|---|---|---|
| 60, five seeds | 0.98 to 1.38 | 0.74 to 1.00 | |
| 150, two seeds | 0.79, 2.18 | 0.60, 1.22 | |
| 40, of which 3% are always stalled, six seeds | | 0.81 to 1.25 | 0.65 to 1.04 |

The simulator also showed a validator whose link had closed just after it died. It counted as heard through others, so it owed no pulse, and its turn cost a whole second. It now owes one until it is really heard, which took that run from 2.08 to 0.89 s.

## The anchor's election

Both survivors of three ask for pre-votes at once, so the loser's request can stand for its grant. In the group's simulation a new leader's turn then begins after 838 ms, where it took 911. Among five members two may now stand at once: 4 of 480 simulated votes split, against 1. Among three none did.

We also [began the turn before the term's first entry commits](alternatives/first-turn-at-once.patch), and sent acknowledgements to members that know no leader. In that simulation it saved 142 ms more. On real members it saved about 60: the worst wait of `bench/callers` through six freezes had a mean of 899 and 913 ms in two versions, against 965. In the first version Raft held the proof back until its first append was answered. Why the second gained no more was not traced. Three tests failed with it. One of those calls for a restore before any node has read of the last roll call, and so allows no lost entry; the other two were not traced. It stays out.

## Two sites apart

Among 12, each of the two learned of the other's blocks 0.4 s late, and a sender whose nonces were at both advanced only when the turn changed sides. That lasted for the link's timeout of 5 s, and for 2 s more while single probes looked for a way.

We had [rejected ending a link sooner](failovers-and-returns.md#two-sites-apart), as no quicker than one payment's wait. But the p99 is made of seconds of such payments. So a link whose validator misses its pulse is now *bypassed*: it stays open, the overlay takes it for lost, and every status goes as a probe for a second. Among 10 the simulated wait fell from 0.78 to 1.12 s to 0.42 to 0.76. Sets with collectors are as before, at 0.65 to 0.87 s among 40.

## A busy chain

Payments that go through owners cost little more: 0.91 to 1.03 s to a commit among 40 simulated validators, when a site is lost or mute.

The first card day among 12 took 4.5 s at its lost site and 3 s at its mute one, and the failover was not the cause. Silence was found in 0.6 s, and the next proposal came 0.2 s later. But the quorum then needed every survivor. One was ten batches behind, and another took 0.3 to 0.95 s to store each batch, which took the rest 25 ms. All of them had been writing snapshots of 10 GB.

The first among 150 was alike. The site was lost just after a rush, when seven of the 105 survivors were too far behind to vote in time, and the quorum could spare about four. Two heights took 1.6 and 2.3 s, and payments waited 7.8 s. Its return cost 5.2 s and the mute site 2.4, which were not traced.

**Two sites apart are not mended on a busy chain.** The simulated wait was 1.4 to 1.7 s among 10, and 3.5 to 3.8 s among 40, with clients that wait 2 s before they ask another node. Many heights took 0.5 to 0.7 s. From reading, runs go in no envelope and must be pulled, and in a set with collectors nothing shows a node that its hand-overs are lost until they are 2 s old. We considered probing a few links all the time. That would find a dead one in about 1.2 s, and was not built.

## Among 150

One run of `40c5d71f` had 4 cores a machine, 750 payments a second from one site's client, and no lags. No fault was aimed at a turn. The first figure is the worst final wait, and the others are the worst that the client printed for any one second.

| Fault | Seconds | What the logs show |
|---|---|---|
| The site of the anchor's leader is lost | **1.52** | The anchor logged nothing for 0.93 s, and no height took over 0.46. The rest is probably the client's wait at lost nodes. |
| It is mute | 1.24 | One election |
| Two sites are apart | 1.14 | |
| A site loses 5% of its packets | 0.85 | |

## The bad days

These are the seeds 4, 5 and 6, among 12 validators at 3,000 a second. Four scenarios ran at once, on eight cores each of a machine with no other work. In the first table's runs, which had no IFMA, its host took 15 to 23% of the time from the first two seeds, and under 6% from the third. The column for `fe381d72` is from an earlier hour, with five at once. No promise broke, and no run had a reset that it did not force.

| Scenario | `fe381d72` | `11b4fb0f` | Failed rounds, with the turns passed over | Elections |
|---|---|---|---|---|
| `anchor-leader` | | 1.49, 1.43, 1.40 | 1 | 4 |
| `freezes` | | **1.53**, 1.40, 1.21 | 24 to 28 | 2 |
| `site-lost` | 1.66, 1.53, 1.52 | **1.50**, 1.45, **1.57** | 44 to 54 | 1 |
| `mute-site` | 1.64, 1.64, 1.51 | **1.63**, 1.48, 1.42 | 25 to 50 | 1 |
| `flapping` | 1.61, 1.56, 1.63 | **1.74**, 1.40, **1.51** | 50 to 67 | 1 |
| `sites-apart` | 1.65, 1.65, 1.93 | 1.25, 1.03, 1.13 | 1 | 0 |
| `lossy` | 1.68, 2.15 | **1.87, 1.83, 1.84** | 1 | 0 |
| `query-storm` | | **3.19, 1.80**, 0.79 | 1 | 0 |

In that earlier hour the mends alternated with `fe381d72`, and took 1.23, 1.63 and 1.55 s for `site-lost`; 1.25, 1.58 and 1.48 for `mute-site`; 1.30, 1.65 and 1.53 for `flapping`; and 1.03, 1.37 and 1.12 for `sites-apart`. So only the last gain is beyond the noise. One run of `lossy` on each build left no report, and its cause was not kept.

The rest ran while the host took under 2%. Their build also had the patch that stays out, which bears only on the anchor's elections. With it `anchor-leader` took 1.17, 1.24 and 1.17 s, and `freezes` 1.16, 1.21 and 1.21.

| Scenario | Worst final wait | Failed rounds | Elections |
|---|---|---|---|
| `slow-disks` | 1.24, 1.17, 1.21 | 50 to 61 | 0 |
| `site-returns` | 1.29, 1.06, 0.88 | 100 to 138 | 0 |
| `rolling-reboot` | 0.84, 1.17, 0.91 | 18 to 28 | 2 |
| `reset-short` | 0.64, 0.61, 0.53 | 1 | 0 |
| `site-lost-reset`, whose target is 2 | 1.04, 1.82, 1.09 | 37 to 39 | 1 |
| `sites-apart-reset`, the same | 0.66, 0.79, 1.18 | 1 | 0 |

`bad-day-reset`, which rolls back 2.4 million, was not run.

### The causes of the misses

- **The anchor's election bounds `site-lost` and `freezes`.** The block that commits just before the fault is final about 1 s later, and on a robbed machine its oldest payments have waited 0.6 s by then.
- **One seed in four adds 0.36 s to a lost or mute site.** Lags are dealt in even steps, so among 12 only one validator has none, and nobody hears of a final block before the promptest that is left. Seed 6 loses that one. Among 150 a step is 27 ms.
- **In `mute-site` and `flapping` every survivor is needed.** The worst waits of seed 4 came 13 s after the first fault, in heights of 0.5 to 0.7 s while the host took most. Those of the others came with a cut, and are probably the payments that were sent to the site just before it.
- **In `lossy` a turn of the lossy site takes 0.5 to 0.7 s,** and the worst waits span two or three of those in a row. The proxy holds a link for 200 ms and a round trip whenever one of a write's last three packets is lost, even if more follow. That is probably why real loss cost less. When we made the site stand aside in the simulator, the wait to a commit fell from 0.76 to 1.17 s to 0.65 to 1.00. But by our estimate, no count of late pulses tells such loss from machines that stall, so that was not built.
- **The storm needs its cores.** It missed only in the two robbed runs, which also answered fewer queries than it asks for.
- **`slow-disks` is one height:** the proposer takes about 0.6 s to call its own disk slow. It keeps its pulse meanwhile, so it has no heir.
