# Lines to the anchor

## The problem

Once [a commit stood in for the notice](commits-for-notices.md), each block cost the leader a posted acknowledgement and an answered poll from each of 150 validators. Each had a signature, a request and an answer. Every node heard of a final block from the leader, however far away that was, and only after the leader's whole round among the members. A new leader had to be found by probes.

`bench/callers` plays 150 validators' calls at three real members, over the reference cluster's distances, with a commit every 130 ms. The leader starts in the central site. A wait runs from the commit until every site has the entry.

## What each step gains

These are single runs of 8 to 10 s, on four cores of a machine that was doing other work. So the cores are upper bounds, and the waits are good to about 20 ms.

| Step | Typical wait | The leader's cores | A follower's | Worst wait with the leader frozen |
|---|---|---|---|---|
| Notices, with no queue of proofs | 239 ms | 0.67 | 0.04 | |
| Commits, posted | 160, 195 | 0.72, 0.74 | 0.05 | 1.67, 1.71 s |
| Lines | 155, 156 | 0.35 | 0.10 | 1.04, 1.30 s |
| And followers publish; [measured silence](elections-that-feed-themselves.md) | 130, 139 | 0.35 | 0.10 | 0.94, 1.06 s |

A profile of the leader with lines is flat. Signatures take 0.08 core, system calls 0.05, and the polls that remain 0.04. So checking acknowledgements in batches, or gathering them by site, could save little, and either adds a wait. A node pays one signature and one packet for each block, where it paid two of each and two answers.

While the central member is down, the other two are 140 ms apart, and the typical wait is 240 to 310 ms. Only one command is in flight at a time, so a block then often waits for the last one's round. Drafting a proof's entry on top of an uncommitted one would save up to 140 ms there. It was not built.

## Choices

- **One call with two open bodies, not an upgraded connection.** It stays inside the server's limits, its API keys and its TLS, with no code of its own for them. A gateway that buffers lets none through, and the node then does as before.
- **The poll stays open.** The first plan was to rest it while a line brought the news. But the poll is also the roll call, the sign of life, the way of notices, and the word on what is saved. So the member merely holds new proofs back from it for a second.
- **A line's entries count as a peer's.** A member that is cut off may hold a reset which a restore has lost. A node that has answered the new roll call must not take it.
- **Only the leader gets acknowledgements.** Sending them to all three would triple the work, to save one round trip at an election. The new leader says that it leads as soon as it has the votes, and needs a round among the members before it can log anything. The acknowledgements and proofs arrive during that round.
- **Lines follow only a group that signs, and the newest.** The first version went by the highest term. An old backup that calls a roll would have drawn every node, and a member with a high term and no leader would have held back every acknowledgement.

## Followers publish

Among three, a follower whose disk has an entry of the present term knows it to be committed, once the leader's disk has it too. The plan was for the leader to sync before it sends. Instead it sends at once, and sends a second message when its sync ends, so the two syncs overlap. `internal/lab/groupmodel` holds the rule in three worlds of about 100,000 states each. It finds a lost entry if the leader has not synced, and if there are five members.

A follower is now often ahead of its leader. So the leader's check that it is current also waits for all that it has synced, and it holds an acknowledgement for a moment if that names an entry which it has yet to apply.

That missed the plain reads of the log and the status, which had never needed the check. A scenario's judge read the log just after its last block was final, and did not find the block. Those reads now wait for any command that is in flight.

## Where the lead sits

Validators tell each member their round trip to it. A member's remoteness is the trip within which a quorum reaches it, plus its trip to the farthest member. At the reference's distances that is 140, 210 and 240 ms, and half of the difference is the gain. The lead moves for 40 ms that have held for 30 s. That time doubles with each move, since a leader's own load can lengthen its trips.

The trip to the nearest member was tried first on paper. It ranked the two best members within 10 ms of each other, though one of them leaves a whole site waiting for 70 ms more.
