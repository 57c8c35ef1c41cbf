# Three load seeds that passed again after a reshuffle

**Found by** models, in runs of the tests. We replayed each at the commit where it failed, and added one later change that leaves the start of the run as it was.

| Seed | Failed at | Outcome | Other dice, at `7d2898d` |
|---|---|---|---|
| 12 | `6b79059` | Fixed | 12 of 12 pass |
| 91000256 | `38cfa2b` | Fixed | 12 of 12 |
| 91000086 | `a13fa50` | Rarer, and [mended later](relayed-offers-stall-a-thin-graph.md#the-mend) | 12 of 12 |

At `580561c`, seeds 1 to 25 pass, as do 30 around each of the other two.

**12** had no block for 10 s after its nodes rebooted, 4 s behind the anchor. It is [the renewal that waited for the fork block](first-start-puts-off-a-renewal.md). With that fix alone, the trace is the same until a renewal comes at 15 s, and the seed passes.

**91000256** had 9,061 unpaid after 228 s, and two nodes had each handed over 70,000 on again. It is [the swamped owners](hand-overs-swamp-an-owner.md). In two draws that share the first 20 s, it failed or ended at 198 s. With pacing from then on, it ended at 141 and 136 s.

## 91000086

Four rounds in a row fail under a flood of posts. The validators are linked as a tree, and their machines can only just check a batch a second. We infer that each hop waits for cores that are a second behind. The wait passed its limit in 3 of 100 draws at `a13fa50`, and in none of 100 at `0490b4b`, where the worst was 8.2 s. Ten validators still show it:

| `TestAFloodDoesNotStallAThinGraph` | Seeds of 16 with no block for 10 s |
|---|---|
| As it is | 3 |
| Hops of 25 ms, not 150 | 3 |
| All links | 0 |
| No flood | 0 |

No fix was tried, and it was not run on real processes. The simulator lets posts queue a second ahead of a batch's check, where a real node gives them half its cores, so it may overstate this. A later measurement points to [relayed offers](relayed-offers-stall-a-thin-graph.md).

## Seed 2

One of its 12 draws failed, since a fresh payment took over 2.5 s. A hostile client's backlog had just come free, and the batches that listed it took little, as when several owners spread the same payments. We traced it no further.
