# The tree of followers

## The problem

A follower was a validator with no stake. It dialled every validator, heard every vote, and polled the anchor. It knew that it was current because a quorum's statuses said so. Each validator takes 32 guests, so the whole chain took 32 followers: of 36, four never served. [docs/followers.md](../docs/followers.md) has the design that replaced this.

## How a follower knows that it is current

Only the last of these was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| The anchor's newest entry | Entries stop while proofs are held, or the anchor is down, and blocks go on. |
| The time in the newest batch | It is free, but it trusts the follower's clock, and a proposer may date a batch ahead. A slow clock would make an old chain look new. |
| A challenge that a block carries | Headers must keep their bytes, and an idle or slow chain would not answer. |
| A challenge, hashed up the tree and signed by a quorum | Chosen. It needs only the rate of the follower's clock. |

The challenge rides in the status that a validator sends anyway. Each validator answers all that it has just heard with one signature, so the cost goes by the size of the set.

A word gives the height that the validator has precommitted, and not just its head. With heads alone, a quorum that had precommitted a change of set could vouch for the block before it while the next set went on.

The lease is 5 s. Tests already held every node to noticing a cut within 2 s, which is less than a challenge may need through five levels and a large set. So a follower also says that it is cut off when no upstream answers.

## Measurements

The simulator, with four validators and 20 to 40 ms a hop. A third of the inner followers lose power at a reset's deadline. Costs are for 6 s, and are the simulator's estimates of size.

| Followers | 16 | 1,000 |
|---|---|---|
| All current, from 1 s after a start together | | 3.3 s |
| The most that a level adds to `committed`, and to `final` | | 44 and 39 ms |
| Bytes to and from validators | 1,257,105 | 1,313,454 |
| Reads of the anchor | 52 | 52 |
| All current on the new fork, after 110 were killed | | 4.2 s |

`followers-tree.toml` ran three times, with 205 processes on four cores of a shared machine, and passed each time. The first run had the flat tree described below. In the other two the levels held 9, about 80, about 110 and a few followers, and all were current 1.0 to 1.6 s after each kill. In the last, on a busy machine, the worst final wait was 2.3 s and the reset wait 2.1 s. The delay of each level was not measured on real processes.

The tree has a price. With 20,000 payments a second posted to four followers of four validators, on the same cores, alternately:

| | Before | After |
|---|---|---|
| p99 to `committed` | 1.32, 1.31, 1.32 s | 1.41, 1.44, 1.41 s |
| A validator's CPU for a payment | 11.8, 11.0, 13.4 µs | 13.9, 12.5, 13.4 µs |

A follower used to check runs as they were spread, and to hand payments straight to their owners. Now it checks each batch whole, and a validator hands its payments on. Batches are also pushed at 160 bytes a payment, where the compact form takes about half. Packing them once for a whole branch is the next thing to try.

## Wrong guesses

- **That a follower should keep its level.** In the first real run, 200 followers started before the validators could serve, took standing room, and so had level 1. They could then accept only each other, and 189 ended at level 1, following their own level. Now a follower with no good upstream above it may go to any level, and a node gives standing room only once it has served for a while.
- **That a follower's search costs nothing.** Those short of a second upstream began each walk at the validators. With 1,000 followers that took the validators' traffic to 1.85 times that with 16. The lower levels now look only about them.
- **That a follower can tell an overdue payment.** It sees no runs, so in overload it took its whole backlog for overdue, suspected its upstreams, and copied 20,000 payments into one validator after another. Load seed 303000230 then did not recover. Upstreams now say how long payments queue.
- **That a quorum's word is enough to leave the anchor alone.** A reset exists to remove a hostile set, which would go on vouching for its own fork. So a follower reads the anchor whenever an epoch fails to end.
