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

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

A follower receives about 90 bytes for each payment. With all its places taken, it sends about 550 bytes a payment, and a validator a third of that.

### Upstreams

Both upstreams push certificates and the anchor's entries. The first, the *feed*, also pushes each batch as soon as its hashes are checked, so all levels check the signatures at the same time. A follower pulls whatever fails to come, and then makes the other upstream its feed.

A follower replaces an upstream that is not `sound`, once it has found a better upstream.

| Health | The upstream |
|---|---|
| `silent` | Has not answered for a second. |
| `idle` | Has brought no quorum's words for 4 s. |
| `lacking` | Has pruned the next batch that the follower needs. |
| `suspect` | Was sent a payment that could pay, and later ones have passed it. |
| `crowded` | Is full, and has given the follower only standing room. |

A follower drops an upstream at once for a forged certificate, batch or word. A follower that is behind also drops a feed that brings no batch for 10 s.

**The tree has no cycle.** Nodes rank by level and then by key, and both ends keep a place only while the upstream ranks first. A follower that must go down a level gives up the followers that it would no longer be above.

**Places are shared by network address,** so one host can't keep them all. A follower that finds no free place anywhere gets standing room, up to the node's `limits.guests`, and goes on looking. That happens when the followers above it can't be dialled.

### Payments

A follower sends its clients' payments to its feed. The feed checks and keeps them like its own clients' payments, and so on up to a validator, which [hands them on](../docs/payments.md). Each node leaves a quarter of its room to its own clients.

A follower keeps each payment until a batch that it has checked decides it. Between two blocks it passes up a quarter of a batch more than the last block paid of its own, nearest nonces first. It sends an overdue payment to each upstream in turn, so an upstream that drops a payment costs about 3 s, or longer in overload.

Cancels and newer rivals go to both upstreams. A newer rival also goes as a rival notice, so that a late copy of the older payment can't displace it further up. A former upstream keeps what it was given, so the follower dials it again and sends it those notices until their nonces are used. It repeats them to one former upstream after another, and less often when they are many.

### The anchor

A follower with stake reads the anchor itself, so that the anchor knows that it could fill a larger set. Any other follower reads the anchor only when the tree may be failing it:

- It is not current, as at its start.
- Validators' words show entries that no upstream has brought for 2 s.
- An epoch should have ended 2 s ago. That is how it learns of a reset which a hostile set keeps from it.
- The anchor has lost entries that the follower holds, and has told it so. To have a follower [refill a gap](../docs/anchor.md#what-a-restore-can-lose), restart it.
- `anchor.relay` is off.

### Roles

A node changes its role by itself, with no restart.

| Role | When | It links to |
|---|---|---|
| `member` | The node has a seat in the set, a registration would give it a seat, or it has left and is [still needed](../docs/runbook.md#a-leaver-is-still-needed). The role has nothing to do with the anchor's members. | Every other `member`. It takes no guest's place, so followers can't keep it out. |
| `leaving` | It was a `member`, and the tree has yet to show that it is current. | Every `member`, and two upstreams |
| `follower` | It has no other role. | Two upstreams |
| `sentry` | A [hidden validator](../docs/launching.md#hiding-behind-sentries) has linked to it. | Two upstreams, and every `member` as a guest |
| `reserve` | The set is full, and the node would take the next free seat. | The same as a sentry, so that `kestrel register` can see that it could vote |
