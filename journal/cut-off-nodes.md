# Nodes that are cut off

## The problem

`peak-region-cut` cuts 4 of 12 validators, with 29% of the stake, off for 10 s at 30,000 payments a second. Its p99 was
8.50, 9.81 and 9.20 s, against about 1.5 s for every other peak case. The cut nodes kept saying `pending`. A wallet
resent after 2 s, to a node that was itself cut off a good part of the time, and a busy sender's later nonces waited
behind each such payment. Clients resent 264,000 to 385,000 payments, and 63,000 to 90,000 were refused as `overloaded`.
At 3,000 a second the p99 was still 7.37 s, so load was not the cause.

## What a node goes by

Every node already sends each peer a vote or a heartbeat at least every 1.2 s, so 1.5 s of silence is the shortest
that means anything, and no message was added. The silence is ten looks, 150 ms apart at least, so a starved node gives
its peers longer.

| Rule | Verdict |
|---|---|
| The links have closed | Not built. That takes 5 s. |
| No block for a while | Not built. A dead proposer, a long interval or overload looks the same, at every node at once. |
| The anchor's checkpoint is past the head | Not built. It is proof, but comes with proofs 2 s apart and a view up to 4 s late, and never if the anchor is beyond the cut. |
| Less than a quorum is heard | Not built. An even split, or a third of the stake down, would make every node refuse, with nowhere better to go. Today those payments wait and then commit unasked. |
| **The silent are a quorum** | Kept. Otherwise every block needs a validator that the node hears. A false alarm needs two-thirds of the stake to be late at once. |

A new certificate excuses silence, for a follower with few links. A head that the anchor moved does not. The state ends
when a quorum is heard and the node is within two blocks, since until then it would forward to proposers whose turns have passed.

A wrong guess: I thought that a grace at each change of set covered resets. In `dead-old-set` the successors heard nothing
from the dead set until the deadline, and refused 8,360 payments; clients resent 17,682 where they had resent 525. The
reset wait was the same (8.23 s, and 8.29 s before), but nothing was gained. Now a node that hears a quorum of the coming set
is not cut off, and that run has no such refusal and 522 resends.

## What clients are told

- A post is refused as a whole. The released docs list the codes inside an array that mean "send again", and a new one there would be taken as final.
- A stream gets a comment and stays open. I first wrote an event with no ID, and then saw that the audit's reader, which was
  written from the docs, would forget its place on it. Ending the stream would lose resets, and IDs are good on only one node.
- Reads go on, and `ready` keeps its meaning. `/readyz` fails, since a load balancer is the only failover that some clients have.

The load generator already shunned a node and resent its payments on any 503. It needed only to read `cut_off` in the status
and on streams. Its clocks and its cap on resends are unchanged.

## Results

One shared 32-core machine, with other work on it. The last column has the final rule; the one before lacks the coming set, which matters only after a registration.

| Run | p99 before | After | Final |
|---|---|---|---|
| `peak-region-cut` | 8.50, 9.81, 9.20 s | 2.56, 2.33, 2.37 s; 3.05 s for a first draft, beside a simulator sweep | 4.49, 4.92, 4.02 s |
| The same at 3,000 a second | 7.37 s | 2.51 s (first draft) | |
| `peak` | | 1.56 s | |
| `peak-largest-dies`, one seed | 2.23 s | 2.14 s | |

- The region noticed 1.5 to 1.6 s after the cut in all six runs. Clients resent about 20,000 payments in the first three, and 57,000 to 116,000 in the last three.
- Each run draws new keys, and so a new order of proposers. In the first three the majority had one gap of 1.4 to 1.9 s between blocks at the cut, where 1 s is usual.
  In the last three it had a gap of about 3 s, and two of them logged a failed round then. I take that to be a cut node's turn to propose, and the cause of the worse p99.
  A cut proposer costs a round's 1 s wait until it has been silent for
  2.5 s, and nothing after; the run at 3,000 a second had such a round, and a gap of 2.5 s. In each run a round or more also failed after the links returned, with gaps of up to 2.5 s.
- The region took payments again 5.1 to 7.9 s after the links returned, and 1.0 s at 3,000 a second. It has 300,000 payments to fetch and check while 30,000 more come each second.
- 150 validators went through a reset with a changed set and 4 s of skew, and none thought itself cut off (0.13 core and 1.07 MB/s each).
  Nor did any when they shared 8 cores with three other scenarios, though that cluster nearly stopped, and failed with half its payments uncommitted.

What is left of the wait is 1.5 s to notice, any round lost to a cut proposer, and the backlog from both. [The lost round was later shortened](bad-resets.md#a-lost-turn). A faster heartbeat would shorten the first, for messages from all to all.
A node that hears but is not heard notices only when its links are dropped.
