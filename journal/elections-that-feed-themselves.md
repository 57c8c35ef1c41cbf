# Elections that feed themselves

## The problem

With every wait at the anchor simply halved, three members among 150 validators went through 36 terms in three minutes, each at 0.6 core, and answered nobody. The cause was not known. One guess was that 150 nodes probed at once.

## Reproducing it

`bench/callers -protocol 7 -for 15s -phases 3 -fault cut -stalls 300ms -member-cores N`, with two busy loops on that core, gives the three members about two-thirds of one core between them. Each also stalls for up to 300 ms about once a second, and the leader's site is cut off twice. With a core to spare, even the halved waits did not collapse.

| Waits | New terms in 45 s, where 2 are due | Worst wait |
|---|---|---|
| As released | 2 | 2.5 s |
| All halved, in two runs | 12, and 12 in the first 30 s | 35 s, and rising |
| Only the members' | 15 | 35 s |
| Only the callers' | 16 | 38 s |
| Only the callers' probes | 8 | 22 s |
| The members' and the callers' retries | 22 | 36 s |

These are single runs on a loaded machine, and the last four shared their cores with builds. In them, each prover sent all unanchored blocks whatever became of its last proof, as a node among 150 does at its first turn.

## The cause

No one timer is to blame, since either side's alone brings it on. The leader was near its limit even when calm, at two requests for each validator and block. Then four loops each turned a pause into more load:

1. **A call that meets no leader is repeated at all three members.** Over 80% of all answers in a collapse were `not_ready`, and followers were as busy as the leader. Heartbeats wait behind those calls, so the next leader looks dead too. This is why all three showed 0.6 core.
2. **Every proof holds all the unanchored blocks.** The longer the pause, the longer each of 23 proofs a second, and each is sent again to each member.
3. **A leader took its own stall for a slow disk or link,** and handed over the lead, with the load. In the group's simulation a stall of 700 ms in whoever leads brought 20 changes in 20 stalls, whatever the silence. A leader that woke from a stall also dropped all its calls, since no quorum seemed to have answered.
4. **The group's own tasks queued for the service's lock behind every caller,** which looked like a slow disk too. This one was found by reading, and not measured by itself.

## What mends it

- [Lines](lines-to-the-anchor.md) halve the calm load. While their members know no leader, a node holds its acknowledgement, and repeats other calls only once a second, or when a leader is announced.
- Provers' turns come further apart as the backlog grows, up to a second. A notice that backs up commits goes out at most every 400 ms.
- A member holds its own stall against no other member, disk or link, and the group's tasks go ahead of callers.
- The wait for a leader is 200 ms more than its longest gaps, between 0.3 and 0.7 s. It doubles after a false alarm, and fades over minutes.

| Build, in the same starved run | New terms | Worst wait |
|---|---|---|
| Lines and the measured wait | 4, 4 | 7.4, 9.9 s |
| And spaced proofs and notices, with the node's own prover | 2 | 1.47 s |

The second row changes two things and the callers' prover together, so it does not say which did most.

## Wrong guesses

- A mean of the gaps is useless, since only the longest brings an election. With the longest of each 2 s, an hour of stalls up to 300 ms still brought 7 elections. It is now the longest of 10 s, and a near miss counts at once.
- The wait can't rise past 0.7 s. At 0.8 s, a leader that was cut off just after a slow link had healed paused the group for just over 1.5 s. So a leader that often stalls for longer is still replaced each time.
- A shorter wait exposed a race. The old leader's late entries reached a member between its pre-vote and its vote, and cost a second election. That member now ignores them for one round trip.
