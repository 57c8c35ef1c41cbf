# Relayed offers stall a thin graph

[The mend](#the-mend) left [a fourth cause](swamped-nodes-stall-a-thin-graph.md), which is mended too. The sections before it say what was known while it was open.

**Found by** a model, when load seed 303000218 failed again, with no block from 44 to 54 s. It was not run on real processes.

**What changed.** `6aec9eb` cut offers into messages of 256 payments. With that one limit lifted, the seed passes, and its trace is that of `388b63a` line for line. So that change moved the seed. To see whether it also made stalls likelier, we ran the seed's plan with other dice, up to the end of the check of progress.

| Code | Draws with no block for 10 s | Median of the longest wait in the others |
|---|---|---|
| `10d83d2` | 5 of 120 | 5.3 s |
| `deb8d96` | 8 of 114 | 5.0 s |
| `deb8d96` with whole offers | 1 of 40 | not taken |

The stall is old. Chance can explain these differences, but so few draws would not show a modest rise either.

**Cause.** We charged each large message's cost to its kind. A burst leaves a backlog at every node, each turn is offered it afresh, and relays pass on the offers of nodes with no link to the proposer. Two validators that relay were up to 3.8 and 6.9 s behind, and four rounds failed. From 20 to 54 s, relayed offers took 14 and 16 s of their cores, far more than any other kind. During the stall, posts took them about 0.6 s each.

It is the bug of [seed 91000086](three-reshuffled-load-seeds.md). In the tree of `TestAFloodDoesNotStallAThinGraph`, relayed offers are 57 to 75% of the bytes of large messages. They also lead in the one failed draw at `10d83d2` that we measured. So checking a batch ahead of posts is unlikely to be enough. Nothing paces offers by what a relay can bear, as [hand-overs are paced](hand-overs-swamp-an-owner.md).

**One fix was tried.** [A proposer that is reached through others is offered a quarter as many after each failed round](../alternatives/relayed-offers-shrink-by-round.patch). In 16 draws of the tree, the longest wait for a block went from 4.3 to 10.7 s (two over 10) to 4.1 to 9.3 s, and its median from 6.5 to 5.7 s. That hides the stall in most draws and does not cure it, so it is not in the product. Both figures were taken with [proposers' heartbeats](../passing-over.md).

For a while the seed was a case of that test. Other changes then moved it again, so that it passes by chance, and it is back in `regressions`.

## A second cause

With relayed offers cut to one payment a turn, two of eight draws still waited over 7 s. In the one that we traced, the first large batch took 1.8 s over four hops, since each checks it before passing it on. The last voter gave up first: a node measures the round trip only once a block is 3 s late, and idle blocks had been on time. The others then waited 3.3 s more in that round, which could no longer succeed.

These are the longest waits for a block in the test's tree, in seconds.

| Change | Draws | Least | Median | Most |
|---|---|---|---|---|
| None | 12 | 4.9 | 5.8 | 9.4 |
| A. A turn is offered 285 payments through others, in place of 500 | 8 | 4.0 | 5.4 | 9.5 |
| B. A round ends once all who are not gone have prevoted, with no quorum for a block | 8 | 5.1 | 6.7 | 8.3 |
| C. A node that reaches a third only through others always measures the round trip | 12 | 5.1 | 8.1 | 10.5 |
| B, and 140 payments | 8 | 3.2 | 5.2 | 7.4 |
| [C, and 140 payments](../alternatives/thin-graph-pings-and-fewer-offers.patch) | 40 | 3.1 | 4.7 | 8.1 |

The last keeps all of the test's draws under 10 s, but is not in the product. A fixed limit would slow a thin graph whose clients all use one node, and C lengthens every hostile turn there. We measured neither cost. The limit should follow how many of the node's own offers the last batches took.

## The mend

There were three causes.

| Cause | Change |
|---|---|
| A stall widens the way of envelopes, and a widened one is flooded. So the offers that had caused a stall then cost more. A node with few links also sent each on all of them. | An envelope with many payments is never widened, and skips links that have not led to its addressee. |
| Every turn was offered the same junk afresh. | A proposer with no link is offered an eighth of the usual, and as many more as this node's clients lately had paid. |
| A node in the middle of a tree measures a shorter round trip than a leaf, so it gave a round up sooner. With a bare quorum that round was lost, and the leaves waited 4 s more with idle cores. | A round's waits are not stretched once a block would need validators that are gone. Long rounds still are. |

These are the longest waits for a block, in seconds. Each row has the first seeds of the test.

| Change | Draws | Least | Median | Most |
|---|---|---|---|---|
| None | 4 | 5.1 | 5.8 | 9.5 |
| The first, for offers of any size | 8 | 5.0 | 6.6 | 10.8 |
| The first two | 12 | 3.5 | 5.4 | 9.7 |
| Those, and a node with a backlog always measures the round trip | 12 | 3.5 | 4.9 | 10.0 |
| The first two, and the third for the wait after prevotes only | 16 | 3.5 | 5.2 | 7.4 |
| All three, and that measuring | 20 | 3.5 | 4.9 | 7.4 |
| **All three** | 20 | 3.5 | 5.3 | 6.6 |

All 40 draws of the test now pass. The guess that an early measure of the round trip would help was wrong, since it lengthens the leaves' waits more than the middle's.

**The cost** is that a burst at a node which reaches proposers only through others takes up to seven blocks to reach the full size of an offer. That is by arithmetic. Neither it nor the mend was run on real processes.
