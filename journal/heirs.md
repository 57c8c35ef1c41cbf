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

Liars with a fifth of the stake can shorten the wait for a stalled proposer from 600 to 400 ms, and no further.

These are waits to a commit in the simulator, at the p99 of 10 s, for clients outside the lost site. A signature costs what it would at 3,000 a second on a robbed machine. The first three mends were not timed apart.

| Set | Before | With the first three | With the fourth too |
|---|---|---|---|
| 60, five seeds | 0.98 to 1.38 | 0.74 to 1.00 | |
| 150, two seeds | 0.79, 2.18 | 0.60, 1.22 | |
| 40, of which 3% are always stalled, six seeds | | 0.81 to 1.25 | 0.65 to 1.04 |

The simulator also showed a validator whose link had closed just after it died. It counted as heard through others, so it owed no pulse, and its turn cost a whole second. It now owes one until it is really heard, which took that run from 2.08 to 0.89 s.

## The anchor's election

Both survivors of three ask for pre-votes at once, so the loser's request can stand for its grant. In the group's simulation a new leader's turn then begins after 838 ms, where it took 911.

We also [began the turn before the term's first entry commits](alternatives/first-turn-at-once.patch), and sent acknowledgements to members that know no leader. In that simulation it saved 142 ms more. On real members it saved about 60: the worst wait of `bench/callers` through six freezes had a mean of 899 and 913 ms in two versions, against 965. In the first version Raft held the proof back until its first append was answered. Why the second gained no more was not traced. Three tests failed with it. One of those calls for a restore before any node has read of the last roll call, and so allows no lost entry; the other two were not traced. It stays out.

## Two sites apart

Among 12, each of the two learned of the other's blocks 0.4 s late, and a sender whose nonces were at both advanced only when the turn changed sides. That lasted for the link's timeout of 5 s, and for 2 s more while single probes looked for a way.

We had [rejected ending a link sooner](failovers-and-returns.md#two-sites-apart), as no quicker than one payment's wait. But the p99 is made of seconds of such payments. So a link whose validator misses its pulse is now *bypassed*: it stays open, the overlay takes it for lost, and every status goes as a probe for a second. Among 10 the simulated wait fell from 0.78 to 1.12 s to 0.42 to 0.76. Sets with collectors are as before, at 0.65 to 0.87 s among 40.

## A busy chain

Payments that go through owners cost little more: 0.91 to 1.03 s to a commit among 40 simulated validators, when a site is lost or mute.

The first card day among 12 took 4.5 s at its lost site and 3 s at its mute one, and the failover was not the cause. Silence was found in 0.6 s, and the next proposal came 0.2 s later. But the quorum then needed every survivor. One was ten batches behind, and another took 0.3 to 0.95 s to store each batch, which took the rest 25 ms. All of them had been writing snapshots of 10 GB.

**Two sites apart are not mended on a busy chain.** The simulated wait was 1.4 to 1.7 s among 10, and 3.5 to 3.8 s among 40, with clients that wait 2 s before they ask another node. Many heights took 0.5 to 0.7 s. From reading, runs go in no envelope and must be pulled, and in a set with collectors nothing shows a node that its hand-overs are lost until they are 2 s old. We considered probing a few links all the time. That would find a dead one in about 1.2 s, and was not built.
