# Upgrades with no halt

## The problem

Each of four releases stopped every node, cost a renewal, and could not be undone. A peer offered one ALPN name and refused any other, and files were converted at the first start.

## One number, switched on in the anchor's log

| Option | Why it lost or won |
|---|---|
| Each link uses the best version that its ends share | It covers the wire only. Every sender would keep two forms for each peer, and a message is encoded once for all of them. |
| A flag for each feature | The sets of flags that can meet multiply, and each needs a test. |
| **One version for the wire, Raft and the disk, which a quorum switches on** | Authors ask one question, `log.Allows`. Going back is safe until one known entry. |

## A peer that is left behind

The first build dropped its links at the switch. That was wrong: a follower reads the anchor's log only from its upstreams, so it would have said `cut_off` for ever, and never why. Such a peer now keeps its link, and gets only statuses and the log.

Members are different, since Raft would count the old one's vote. Each frame names the version that is on at its sender, and the receiver stops before it decodes one that it lacks.

A process that is too old could exit, but a supervisor would restart it for ever, and the cause would look like any crash. It could also stay up with a flag that stops votes and answers, but every handler would have to test that flag. So the whole node or member ends, and a small server takes its address.

What is left: an envelope can pass from a node that has switched, through one that has not yet, to an old build. The old build is then about to read the switch and stop.

## A leader that is stopped

In the group's simulator, with round trips of 140 ms, commits paused for 0.51, 0.80, 0.80 and 0.60 s when the leader resigned. They paused for 1.05, 1.15, 1.15 and 1.15 s when it was killed.

## What the scenario showed

`rolling-upgrade` ran on three cores of a shared machine, at 1,000 payments a second and with a proof every 2 s. Its first run failed: a member that was too old closed its listener for forwarded calls, whose error hid the cause, so the process exited. In the next two runs the worst final wait was 3.03 and 3.02 s, with no reset.

The second build differs from the first only in the version that it speaks. So the scenario tests the negotiation and the switch, and each real release must test its own new forms by running it against the release before.
