# Members that half answer

A tester, a model, showed two faults in which a member of the anchor looked well to those who could have acted.

## A leader that takes no new connection

Its links stayed open, so Raft kept it. No node that restarted could reach it, and no other member could pass a call on. A validator was still out after 45 s, 3 times of 3.

Each member now opens a new link to each other once a second, and names in its hellos those to which two have failed in a row. A leader that most of the others in touch can't dial hands over, and such a member is no heir. If all are alike, nobody moves.

Passing calls over the standing link would have hidden the fault until that link broke, and put large answers before heartbeats. Dialling only the leader would let the lead bounce between two members behind one firewall.

## A frozen member behind a balancer

With one URL, a caller had no other member to turn to, and waited until its call timed out. Finality paused for 5.0 to 9.8 s in nine tries.

The anchor holds polls on purpose, so callers judge silence by probes. Behind a balancer a probe goes to another member than the call did. Sending several probes at once would find a frozen member behind a balancer of requests, but not behind one of connections, whose sound connections the probes would reuse.

So a caller with fewer URLs than the group has members copies an unanswered call after 0.5, 1.5 and 3.5 s. Behind HAProxy, on a loaded machine, the longest times between final blocks were then 1.4, 1.4 and 1.5 s, against 1.0 s with every member's URL.

The cost falls only on such callers. On a chain with a block a second, about every second poll gets a copy, and a leader that is slow gets up to four of each call. Signed calls are not copied, since the copy would find its challenge spent, sign again, and never let a slow call finish.
