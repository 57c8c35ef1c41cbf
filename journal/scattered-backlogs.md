# A backlog that is scattered over many nodes

**Problem.** In [the audit](auditing-the-carry-and-overload.md) at 1,000 payments a second on 32 nodes, the busiest wallet fell 37,000 nonces behind and hardly moved, although blocks were a quarter full. The client sends all that waits again every 5 s, in any order and to any node.

## What the record showed

We first blamed the ration of overdrafts, and reproduced a crawl that way. But in the record the wallet held about a hundred times what others did, and its small and large payments were refused equally often. Refusals were not the direct cause either: each of twelve nonces around its last had been accepted dozens of times, at many nodes.

For minutes, blocks held about 900 payments of a possible 4,000, and about 3 of them were that wallet's. That is the same 3 for each of 300 wallets, so all were crawling. Once the others had finished, it got about 280 a block. Nodes held 7,000 to 20,000 payments each, mostly copies.

## Three causes

| Cause | Change |
|---|---|
| A node with many payments only spreads them, and can't tell which are blocked. Blocked ones fill its window for up to eight blocks, so a due payment waits 2 s and the node turns congested. It then spreads only nonces within three times their sender's pace, which any hole brings back to nothing. Nodes that hold the same copies also choose the same nearest ones. | While gaps have lately stayed open and the last batch was light, a node also forwards its nearest payments, in runs or not. The proposer sees what all hold, and parks what is behind a gap unchecked. |
| A sender's room went to whatever came first. Far nonces filled it, and then only the very next nonce could enter, once for each resend. | Rationed payments are counted in bands of distance, and only those as near count against a new one. A sender at its limit of all payments has an eighth more for its nearest. |
| A ration went to the next proposer while the last one's was still undecided. It was spent on nonces behind those that the batch then left out. | Rationed payments wait for that batch, as the others already did. |

The first is the audit's. The others are of the same kind, and turned up on the way.

`TestAScatteredBacklogClears` counts what commits within 15 s, with batches of 4,000. Each figure is one seed in the simulator.

| Backlog | Before | After |
|---|---|---|
| 20,000 of one sender on 20 nodes, after gaps stood for 10 s | 224 | All |
| 20,000 of 200 senders on 16 nodes, each sent ten times, after gaps stood for 5 s | 9,244 | All |
| 8,000 overdrafts of one sender on 8 nodes, where a batch takes 256 | 4 | 2,818 |

The bands alone did nothing for a sender that can pay: on 28 nodes it still used 553 nonces in 20 s. Without the third change, the overdrafts reached 1,298 in 20 s.

## Options

| Option | Outcome |
|---|---|
| Evict a sender's farthest payment for a nearer one | It drops what was accepted from a pool that is not crowded, and walks read the list without its lock. Not built. |
| Forward 16,384 from all nodes together | It cleared one sender. But nodes with the same copies send the same ones, so a block might gain only one node's part, which is 585 on 28 nodes. |
| **Forward 65,536 from all together, and a quarter as many that are due** | Built. It is the floor that forwarding already had. Runs carry a pile of due payments well, so those stay off a slow proposer's link. |
| Have each node favour other senders, to send fewer copies | It breaks the runs of a sender that has no copies. Not built. |

## A case that looked the same

On 75 validators and 75 followers, 771,000 payments were still waiting 90 s after an overload. In the last seconds each of the three clients resent about 2,040 a second, and saw about 2,100 commit, with no new refusals. The load generator caps resends at 2,000 a second when its rate is low, so that tail was the clients' own pace. Why 1.5 million posts were refused in the first place, with blocks far from full, is not explained. Followers never spread, so the first change does not touch them.

## What remains

- The audit has not been run again at 1,000 a second.
- A sender with overdrafts among its payments gets about 280 a block. An overdraft that might pay counts as spending everything, so all behind it in that batch are rationed.
- If every node holds every payment, relief adds one node's part to a block: 2,340 on 28 nodes, and 436 on 150.
- A congested node that holds nine shares behind gaps still refuses near nonces as well as far ones.
