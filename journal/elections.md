# Elections that do not split

## The problem

`anchor-leader-dies` failed once in three full runs of CI. The leader's links had been slowed by 750 ms and healed, and 0.4 s later the next leader was cut off. Nothing became final for 12 s. [An earlier run](final-in-two-seconds.md#what-it-costs) had paused for 3.7 s at the same step, and we had blamed the proofs that the old leader held. The limit is 3 s.

## How we knew

A scenario that repeats only those steps failed 5 times in 83. In each of the five, the members' logs skip a term, so the vote had split.

Followers stood in turn, the healthy first, and each worked the order out for itself. A member's round trip was a running mean, which took a moment to fall after its link healed. The member then found itself healthy while the other still held it sick. So both were first, and Raft granted both their pre-votes. The second try waited two to four times the sum of that stale round trip and the slowest write of the last 30 s.

**We did not reproduce the 12 s,** and that run kept no logs. Our longest pause was 5.0 s. A group that has no leader for 5 s founds itself again and holds a roll call, which would add up to about 12 s, so that is the likely way. A call that could wait 10 s on a silent member, which is mended below, is the other candidate.

## Options

| Option | Verdict |
|---|---|
| An order by name alone | Not built. Two members that miss the leader at different moments would still stand together. |
| Raft's random timeouts | Not built. With round trips of 140 ms they split often, unless they are long. |
| **Settle rivals at the pre-vote** | Built. It needs no agreement on time or health. |

Every member that could win asks for pre-votes at once, and repeats that. Whoever grants one withdraws. Of two that ask with equal logs, the first by name turns the other away. Among five a vote may still split, so a member stands again after a wait that follows the present speed of disks and links.

## What else the sweeps found

| Fault | Cause | Mend |
|---|---|---|
| The leader's links take 200 to 350 ms each way: up to 3.5 s | Its hand-over crosses the slow link three times, and Raft gave it up halfway. Nodes then still sent proofs by way of it. | Followers leave a leader that reports itself twice as far as a quorum. A member that fails one call is spared the next. |
| A slow disk and a dead member, of five | The lead was handed to the dead one, twice. | The age of a member's last answer counts in the choice. |
| A fifth of the messages are lost: 39 of 100 simulated elections took over 2.5 s | Raft asks for each vote once. | The candidate repeats its requests, and none of 100 did. |
| The member that a group grew from is removed: 6.5 s and a new group | Its ticket had no URL, so it was out of reach while it still had a vote. | A ticket keeps its seat's last URL. |
| A member wakes in a swap of tickets: a new group | It took a missing hello for a ticket that was given up. | Only a hello shows that. |
| A member falls silent under a call | Each call waited out its own probe, went on to one member, and never returned to one that had failed it. | All open calls go to all the others. |

Two of our own first tries were wrong. A refusal of an earlier pre-vote hid the grant of a later one, since Raft counts a voter's first answer. And members went on backing a candidate that could send but not hear.

## Figures

The package's simulation struck one minority hard upon another 3,600 times, with round trips of 140 ms. These are the pauses of commits. The second row lacks the mends for slow links and lost messages.

| | Median | p99 | Over 1.5 s | Longest |
|---|---|---|---|---|
| Before | 1.06 s | 2.33 s | 252 | 4.34 s |
| After | 0.95 s | 1.22 s | 6 | 2.14 s |

Between the rows, the test also began to wait for a commit before each fault. Just before that change and three small mends, 16 were over 1.5 s.

Real processes ran eight to ten scenarios at once, on four cores of a shared machine. These are the pauses of finality, which include up to a second until the next block. The builds did not alternate, and the election's gain was not timed apart from the client's.

| Step | Before | After |
|---|---|---|
| The leader is cut off just after a slow link has healed | 7 of 37 over 3 s | 0 of 100; longest 1.88 s |
| The leader is slowed by 750 ms | 1 of 38 | 0 of 100; longest 1.93 s |
| The leader is slowed by 190 to 350 ms | 2 of 14, with the new election alone | 0 of 96; longest 2.47 s |
| Other faults at random, of three members and of five | Not run | 0 of 134; longest 2.12 s |

**On starved cores the limit is still missed.** With seven scenarios on four cores, all 12 runs of `anchor-leader-dies` passed. With 14 scenarios on four cores, or eight beside the simulator and a full CI, 8 of 10 failed. Commits were late in those runs too, and they need no anchor.

## A second search for the 12 s

We did not reproduce it, so its cause is still unproved. It was seen once, before the mends above.

| Tried | Before those mends | Today |
|---|---|---|
| The scenario's slow link and cut, 300 times in the package's simulation, after disks had stumbled for up to 2 s | Longest pause 3.8 s; no new group | 1.2 s; none |
| The leader of four dies while a fifth of the messages are lost, 200 times | 9.9 s; 66 new groups | 2.8 s; none |
| `anchor-leader-dies` on real processes, on four cores beside other tests | Not run | 20 of 20 passed, and 20 of 20 at `babb51e`; no member gave its group up |

The second row shows that the old election could reach a needless new group, which with its roll call would fit the 12 s. The first does not show that the scenario's faults lead there.

[Prompt hellos](alternatives/prompt-hellos.patch) had broken two tests, and we had suspected a race in founding. On the code from before the mends both still fail, long after the founding: one gets no commit on slow disks, and in the other a removed first member stays a follower. At `babb51e` both pass with the patch. One other case then takes two terms to replace a slow leader, within 0.4 s.

## The needless roll call is gone

`TestALossyElectionFoundsNoNewGroup` kills the leader while a fifth of the messages are lost. It founded no group in 600 seeds, nor in 200 with two-fifths lost. It does fail if requests for votes are repeated only every 5 s. `TestLosingALeaderAndAFifthOfAllMessagesBringsNoRollCall` does the same 100 times in the whole simulator. So that known issue is closed. The cause of the one pause of 12 s stays unproved.
