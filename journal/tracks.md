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

## What the review changed

A reader attacked the design before it was built.

- Liars can frame an honest collector, by completing quorums only for their own. A node would bar the honest one by one. So it now looks past two barred collectors at most, and then takes the track straight.
- Keys can be ground for rank. Seats with under a quarter of the mean stake now rank last, and a bar holds for all tracks.
- A collector could dole out a dead validator's saved statuses. A bulletin now counts only if it is under a second old by its sender's own clock, as the probes show that.
- Reports no longer go through collectors, since a withheld one revokes receipts. A reset among 1,000 pays for that with messages from all to all.

A wrong guess: two values of one voter were expected to meet in the tally. The second mostly comes in the later bundle, after its height, and the test of evidence failed. Now the check of a bundle finds it.

## What each step gains

Single runs in the simulator, whose cores take no time for a message. So its times show only what a step costs in hops and bytes.

| Among 150 | Writes a node a block | A block takes, ms |
|---|---|---|
| Four sites, straight | 319 | 150 |
| Four sites, votes on tracks | 56 | 154 |
| Scattered over 200 ms, straight | 314 | 143 |
| Scattered, votes on tracks | 85 | 154 |
