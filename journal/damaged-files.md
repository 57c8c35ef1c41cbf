# Any file may be damaged or missing

**The problem.** Three known bugs were of one kind. A bad bit in an old block cut a node's history, a bad bit in a new one stopped a lone validator, and a bad header stopped any start. We wrote the rule as a test first: in the simulator, harm each file of a node in turn, in five ways, and demand that it votes and shows every block and receipt again. All 15 cases failed, nine by a refused start and six by lost history or service. None of the options below was timed.

## Small logs are kept twice

| Option | Verdict |
|---|---|
| Take lost headers from the anchor's proofs | A proof has only its last block, and an unanchored commit is in none. |
| A second log of headers alone | It costs a few percent of a large set's blocks, but saves no commit and no entry of the anchor's log, and needs its own pruning. |
| A copy of each file, byte for byte | Chosen. A record's checksum covers its place, so the copy has it at the same offset, and mending needs to know nothing of what records mean. |

No write waits for the copy to be synced, so a vote costs no second sync. Each start compares the two files and makes both whole, which also makes the copies after an upgrade. The release before ignores them. The price is twice the room for blocks, and a second reading of them at each start. Batches are far too large to keep twice, and every peer has them.

## Holes are fetched

A start could not tell a hole from pruning, or from the gap that a fetched snapshot leaves. Going by the damage that it meets misses a deleted oldest file. So a small file now says where history starts, and anything missing above that is a hole.

| When to show what was fetched | Verdict |
|---|---|
| Fetch before announcing any history | A node would not vote until its peers answered, and they may be starting too. |
| Extend the running history backward | The receipt index must get batches in their order, so it would have to be rebuilt beside its readers. That is much code where a slip gives a wrong answer. |
| Fetch beside the node's work, and then start afresh | Chosen. It costs one start and one indexing, for a rare event. |

We first meant to delete the index before that start. A crash in between would have left the history short for good, since a start would rather drop old batches than index all later ones again. The index is now told what must be shown, at every start.

## What else the sweep covers

The record of resets and evidence stopped a start if it was damaged, and nobody else has it, so it is kept twice too. A damaged page of the index waited for an operator, and now causes a start that rebuilds it. A start with no snapshot and no first batch refused the folder as another chain's, though the log's files name their chain.

The simulator used to empty the disk of any node that stopped on a damaged file, which hid all of this. Such a stop is now a violation, unless the node needs a damaged batch at once and so starts afresh. The first 1,300 random seeds passed under that rule, with 420 damaged files among them.

Two checks on real processes also passed. One took a node from `3a79a525` to this build, back and forward again, and then deleted its batches and its `data/chain/`. The node showed its first block and receipt after each step. The other was the script `seams/bad-block-is-never-fetched`.
