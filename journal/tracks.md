# Tracks: crossing between sites once

**Problem.** Among 150 validators in four sites, three quarters of a payment's wait came before the commit. A trace there gave 62 ms for each phase of votes, where the distance is 35 to 40, and 100 ms for a proposal and its batch, where it is 40. A node sent 10,500 TCP segments a second at under four blocks a second. [One message a second to every peer costs 0.07 core](cost-of-a-message.md), so at ten blocks a second votes alone would take 1.4 of a machine's two cores. [The first collectors](gathering-votes.md) ignored distance and waited 40 ms, so they were off below 256 validators.

## What a block cost

These are a node's messages for each block, counted in the simulator among 150 in four sites, at 3,000 payments a second.

| Kind | Messages | KB |
|---|---|---|
| Votes, each with a status | 290 | 110 |
| Shards | 16 | 161 |
| News of the anchor | 8 | 5 |
| Offers | 4 | 2 |
| The proposal | 1 | 1 |

## The options for votes

| Option | Messages a vote | Why not |
|---|---|---|
| Sites agreed on by all, from published round trips | 10 | It needs 150 × 150 numbers at every node, and liars can move the borders. Not built. |
| Collect in the sender's site, cross between collectors, then fan out | 4 | One more hop and wait, about 4 ms by estimate. Worse, a node can't see that its own collectors drop its votes. Not built. |
| Collectors pass on each signed status with its vote, as before | 10 | A collector would send 45 × 150 × 250 bytes a phase, which is 14 ms of its link. |
| The two largest validators of each site collect everything | 10 | Each would handle 3,900 messages a second, as much as every node did before. |
| **Each receiver chooses near collectors, for each of sixteen tracks** | 10 | Chosen |

A node then depends only on those that it chose itself, and can judge them by what it gets. One rule makes the sites: a node is spared a track while a near validator that outranks it takes that straight. So the best of each site volunteers, and the next does as soon as the best is barred or dead. A status that spares nothing means all to all, which is what guests, small sets and protocol 7 get.

Votes need no second signature to be passed on, so a quorum is 72 bytes a voter. Statuses do, and they go at most every 400 ms, in a later bundle. A vote raises its sender's height in between.

## Batches

A shard used to go to a relay anywhere, and from there to all: two crossings. Now shard *i* goes on track *i*, so each site gets all of them and needs any half.

| Option | Why not |
|---|---|
| The whole batch to two collectors a site | A collector would send 45 copies: 18 ms for 50 KB, and 90 ms for 250 KB. |
| The proposer deals shards to the members of each site | It must then know the sites, and liars could claim a small one and withhold most of its shards. |
| **The receivers' own collectors** | Chosen. They are measured and audited already. |

The price is the proposer's link, since it sends twice the batch to each site. That takes 33 ms at 512 KiB, which is about what the second crossing costs, so larger ones keep the relays. Shards of 6 KB made 18 messages a block at 3,000 a second, so they are now 12 KB.

## Runs and hand-overs

On a busy chain each owner sends a run to all for each block, which is 149 packets again. They cross only once already, so here a collector saves packets and costs time.

| Option | Messages a node a block, among 150 | What else |
|---|---|---|
| Straight | 149 | |
| **On a pair of tracks, in bundles every 25 ms** | About 35 | Chosen for runs of up to 4 KiB. Among 100 simulated validators it made 33 of 94, and payments waited 10 ms longer. |
| The same for runs of any size | About 60 | Worked out for 100,000 a second: a collector's link would be 40% full, and each run 40 ms later. So those go straight. |
| One track and no twin | About 20 | A tenth of the reference's machines stall at any time, and each would hold up a whole site. Not built. |
| Only 64 owners | 64, with no hop | They would have to be drawn by stake from the anchor's seed, or liars could buy the places, and every registration would then move all senders. Not built. It is the next thing to try at 100,000 a second. |

Hand-overs stay straight. A node has about 20 for each block at 25,000 a second, each for another owner. A relay would have to gather them from all nodes before it saved a packet, and that wait is what the quick beats had just removed.

Nothing audits collectors for runs. If both twins withhold them, their site pulls those runs after each proposal.

## What the review changed

A reader attacked the design before it was built.

- Liars can frame an honest collector, by completing quorums only for their own. A node would bar the honest one by one. So it now looks past two barred collectors at most, and then takes the track straight.
- Keys can be ground for rank. Seats with under a quarter of the mean stake now rank last, and a bar holds for all tracks.
- A collector could dole out a dead validator's saved statuses. A bulletin now counts only if it is under a second old by its sender's own clock, as the probes show that.
- Reports no longer go through collectors, since a withheld one revokes receipts. A reset among 1,000 pays for that with messages from all to all.

Reading the audits again after they had landed showed two cheaper ways to frame every collector, and each has a test that failed first. One hostile proposer could send dozens of parts with a single shard each, so now only one layout of a height's first round counts. And a hostile collector could bring every quorum a moment before the honest ones, so another way now counts against them only after a long wait. Hostile twins can therefore hold one phase in eight back for about 0.2 s, and never be barred.

## Wrong guesses

Two values of one voter were expected to meet in the tally. The second mostly comes in the later bundle, after its height, and the test of evidence failed. Now the check of a bundle finds it.

"Near" was first a quarter of the median round trip, or the nearest sixteenth of the set. Where all are about equally far, noise then chose the collectors anew with each measurement, and a block cost 350 messages among 150. Such a set now counts as one site, and a block costs 85. A wider radius for everyone cured that too, but cost scattered validators 13 ms a block.

Two sites that lose only each other went through a third at once, and then stalled for 1 to 2 s when their links timed out. For a moment each took the other for gone, voted its proposer down, and dropped its votes, which then counted as seen. A link that ends by silence now leaves its validator a peer, if collectors still bring it.

Stalled collectors were suspected when a phase of votes still took 55 to 70 ms on 150 machines. Given when each validator really voted, the median node had its quorum 8 to 11 ms after distance alone would have brought it, against 5 to 8 ms from all to all. The rest is the far site, which a quorum needs whenever a few of the nearer 70% are stalled.

## What each step gains

Single runs in the simulator, whose cores take no time for a message. So its times show only what a step costs in hops and bytes.

| Among 150 | Writes a node a block | A block takes, ms |
|---|---|---|
| Four sites, straight | 319 | 150 |
| Four sites, votes on tracks, at 1,000 a second | 56 | 154 |
| Scattered over 200 ms, straight | 314 | 143 |
| Scattered, votes on tracks | 85 | 154 |

Among 60 in four sites at 3,000 a second, with shards on tracks as well, a block took 118 ms, and the p99 to a commit was 290 ms. The first two rows above had 380.

Real processes, 64 validators in four sites on one machine of 32 cores, at 3,000 a second for 22 s. Builds alternated, and the host starved both in the third pair. Runs were not on tracks yet.

| | Before | Votes and shards on tracks |
|---|---|---|
| p99 to `committed`, s | 0.51, 0.44, 1.25 | 0.33, 0.33, 0.95 |
| Worst final wait, s | 0.68, 0.59, 1.50 | 0.46, 0.45, 1.28 |
| Blocks a second | 5.4, 6.1, 2.8 | 7.7, 7.6, 4.7 |
| A validator's cores | 0.30, 0.29, 0.23 | 0.28, 0.28, 0.25 |
| TCP segments for each validator, a second | 3,100, 3,400, 2,300 | 1,600, 1,600, 1,300 |

On 150 machines, in one run each, a node's segments fell from 10,500 a second to 3,200, and its whole machine from 0.69 core to 0.45. A part arrived 21 ms after distance alone would have brought it, where it had been 45.

Among 50 real validators at 2,000 a second, one run had two sites apart for 10 s, a site frozen for 7 s, and a reset. Its worst final wait was 1.51, 1.91 and 1.84 s with collectors off, and 1.07, 0.76 and 0.76 with them on. The last two runs failed the check of finality at their very last block, which the load's copy of the anchor's log seems to have lacked.

## What is left

- An idle link is pinged every 2 s, which is now about a third of a typical node's packets. A longer gap would also slow the test for a second process with the same key.
- A collector takes about 6 ms from the first of its audience to the median one. Audiences of half the size would save 2 or 3 ms a phase, for twice the votes sent.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

- **Each node chooses its own collectors.** It measures the round trip to every validator. For each of sixteen *tracks* it asks the near validator that ranks highest on that track, and tells the others that it is *spared* the track. A node that nobody near outranks takes the track straight, and so becomes the collector.
- **A vote goes on two tracks,** to those that are not spared them. Among four sites that is eight messages. A collector checks the votes, and sends a quorum on at once. The remaining votes and the signed statuses follow in one bundle.
- **A batch is cut into [shards](owners.md#credit-failures-and-relays), one for each of up to sixteen tracks.** Any half of them rebuild it, so no one collector is waited for.
- **Among more than 96 validators, a small [run](../docs/payments.md#on-a-busy-chain) goes on two tracks too,** signed by its owner, and collectors send many on together. A run of over 4 KiB goes straight, as hand-overs and offers do, since its bytes would cost a collector more than its packets save.
- **Receivers check every signature,** so nothing rests on a collector's word. A node that gets two values of one voter keeps them as evidence.

| If | Then |
|---|---|
| One collector is dead, slow or mute | The other of the two brings the same votes. |
| Both fail | The vote goes again after 0.3 s, on two other tracks. |
| A round has lasted 1.5 s, or four have failed | All send straight to all until the block commits. Up to 256 validators also do so for the first two blocks of a fork. |
| A collector misses two quorums in a row, or twelve blocks' shards, or brings a forgery | Its audience bars it for a while, and the next in rank takes over. A node that has barred three takes the track straight. |
| A validator's status does not come | The node asks it straight, and a coming proposer sooner. So collectors can't make it seem gone, or cost it its turn. |
| Two sites lose only each other | Each collector also listens to one in another site, so their votes and batches come through a third. |

- While blocks are late, envelopes take ever more paths, so a liar on the way costs one stall.
- Offers of payments must not swamp the validators that pass them on. So large offers keep to the usual path, and a proposer with no link is offered only a few more payments than the last blocks took from that node.
- A node passes on a bounded number of envelopes. Each validator's votes have an allowance that no flood can use up, so one node can be the only way between 150 validators.
- Clocks must agree within a minute, which bounds replays.
- A sentry passes envelopes on but sends none. Like any follower, it learns from [the tree](../docs/followers.md) whether it is current.
