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

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

| What happened | The node |
|---|---|
| A log ends early, as after a power cut | goes back to its last whole record, and fetches the rest |
| A file of blocks, of the anchor's log or of `data/history/` is damaged or missing | mends it from the file of the same name that ends in `.copy` |
| A running node finds a damaged batch | takes it from its archive or a peer, and writes it again in its place. It also takes a snapshot past that batch, so that no start needs it. If a final batch stays damaged, the node goes on, and reads of that batch fail. |
| It needs that batch at once, as to execute it, or an unanchored one stays damaged for 15 s | starts afresh without exiting |
| A start finds that batches or blocks after its snapshot are damaged or missing | catches up as if it had never had them |
| A start finds such a hole before its snapshot | votes and serves at once, with a history that starts after the hole. It fetches what is missing, and then starts afresh without exiting, rebuilds its index, and shows its whole history. |
| A snapshot is damaged or missing | starts from an older snapshot or from the copies. Otherwise it keeps its batches and the damaged files, and fetches a snapshot that leads at least as far. It asks a peer to take one if need be. |
| An index is damaged or missing | rebuilds it. For `data/index/` it starts afresh without exiting. |
| `data/books/settled` is damaged | deletes it, and no longer offers the revoked payments behind it |
| A write or sync fails, unless the file is one that may be left unwritten | stops. After an I/O error, reboot first: Linux may go on showing bytes that it failed to save. |
| A whole file is another chain's, has another file's name, or has a later format | won't start until you move it away |
| `genesis.toml` was edited | won't start until you put the original back |

Some things can't be fetched:

- **A batch that no peer has.** History then starts after it. If no snapshot has passed it, the ledger can't be rebuilt, so give a lone validator a follower.
- **Blocks that both copies have lost, and that no peer has.** A validator that is a quorum by itself goes on from the anchor's checkpoint, and its history starts there.
- **Entries of the anchor's log that both copies have lost.** The node may go on from the anchor's summary, and its history then starts there.
- **Past resets and evidence that both copies have lost.** The node keeps the file as `incidents.damaged`, and begins a new one.
