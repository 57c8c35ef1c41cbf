# The guard on lost and restored disks

## The problem

Three scripted cases broke the first guard, with under a third of the stake lying.

| Case | What the guard rested on |
|---|---|
| One liar of four and a restored node commit two blocks at one height | A peer's memory of the node's last vote, which ends with the peer's process |
| Two liars of seven, a wiped node and a restored one do the same | The restored node's word, given before it had checked its own disk |
| A committed payment is dropped | A mark of lost data that was worked out anew at each start, from a record that had since moved on |

Random faults had missed all three, because they kept restored records inside the faulty third.

## What can't be had

Take four validators: a liar, a restored node, a laggard and a witness that is cut off. The restored node sees exactly what a sound node sees when the fourth validator is down, and promise 5 makes the sound node vote. So some restored nodes must count against the third, and the work is to make them few.

We first hoped that hearing from every honest validator would be enough. It is not. The lost prevote may be in a quorum that only the liar has seen, and the liar can show it to a slow witness after that witness has answered. Closing that gap needs each answer to be a promise not to precommit in the present round, which would let any restart, or any liar, cost everyone a round. We did not build it.

## The options

| Option | Verdict |
|---|---|
| Treat every start as a lost record | Safe, but a cluster that loses power never comes back |
| Send the newest certificate with each answer | Works, but a cluster of 1,000 that restarts would send each node about 44 MB (worked out, not measured). It also misses a signer that has since left the set. |
| **Show each asker its own newest signature from the saved certificates** | Kept. It is one vote an answer, and one map entry a validator. |
| **Vouch only when free to sign** | Kept. It makes the argument an induction over starts. |
| **Sit out, unless the chain needs the node** | Kept |

Sitting out does not stop a coalition, since liars can always make the chain need the node by not voting. What it buys is the ordinary case: an operator restores a backup, nobody lies, and no peer saw the last votes. That node used to sign twice, and now does not.

A quorum that holds no prevote quorum for the next block proves that the block is not committed, so one height is doubtful where it used to be two. This made the second scripted case pass even with the rule on vouching taken out, because the two blocks that the script hands over showed the wiped node its own signature. We found that by taking each rule out in turn, and added a case that hands over one block.

| Rule taken out | Caught by |
|---|---|
| Signatures from certificates | `TestRestartedWitnessLetsARestoredNodeForkTheChain` |
| Vouching only when free | `TestUnclearedNodeVouchesForAWipedOne` |
| Sitting out | `TestRestoredNodeSitsOutWhileTheChainMovesWithoutIt` |
| Saving the floor and the recovering mark | `TestLiarsAndLostDisksCommitOnlyOneSideOfASplit` |
| Saving the mark of lost data; the prior lock | `TestReportIsPartialWhenOnlyTheBlockLogIsOlder` |

## What it costs

These are simulated times, with seven validators and links of 20 to 40 ms, over five seeds (three for the last two rows). They leave out loading the ledger.

| Case | Before | After |
|---|---|---|
| One node restarts: ready | 0.12 to 0.23 s | 0.08 to 0.22 s |
| The same: voting | 0.12 to 0.23 s | 0.36 to 1.06 s |
| A node that the quorum needs, with two down: voting | 1.0 s | 1.08 to 1.18 s |
| All restart: a quorum votes | 0.12 to 0.23 s | 0.20 to 0.21 s |
| All lose power, and start 1.5 s before a deadline: fresh batches after it | 0.31 s | 0.30 to 0.31 s |
| The same, started 0.1 s after the deadline | 0.71 s | 0.72 to 0.73 s |

The second of patience now runs from when a quorum has answered, and no longer from the start. A node whose links came late used to have none.

A report to the carry counts as whole as soon as the survey has ended, though a restored node's may not be. Holding it back until the node has a newer commit would make every report partial after a power cut just before a deadline, and the carry would then wait for its timeout.

## A new fork that arrives with older entries

The suspicion was right. The node judged a fork's age by the length of its log before the run of entries that held the fork, so a wiped node that read the whole log at once took a new fork for an old one. Two wiped nodes of four then never voted again. It now finds the entry that opened the fork.

## One log older than the rest

We set each kind of file back by itself: missing, cut short, or from a backup. Blocks, batches and snapshots were already handled. An anchor's log that ended before the ledger's snapshot made the prover panic, and a guard against the nil pointer would have hidden worse: the node then replayed an old reset, and told its history to discard final blocks. Such a node can't tell which of its blocks were abandoned, so it now opens its chain only once the log has caught up. Random seeds reach that state too, by damaging or filling the disk.

## A node that hears but is not heard

| Option | Verdict |
|---|---|
| Miss its own signature in certificates | Not built. A certificate holds only the fastest two-thirds, and a follower signs nothing. |
| List the silent peers in each status | Not built. The next status can be 1.2 s away, and the list grows with the set. |
| **Tell a peer directly when it has been silent for 1.5 s** | Kept. It costs nothing while all is well. |

In ten simulated one-way cuts, the last of three nodes noticed after 1.1 to 1.8 s. Before, they waited for their links to be dropped. A new commit excuses silence but not these messages, once over a third of the stake sends them. A node that was itself stalled ignores them, since they are then about its own past.

A cut used to end once a quorum was heard and no third of the stake claimed a higher block. A shard or a ping counts as being heard but brings no status, so a returning node could judge by statuses from before the cut, and take payments while far behind. Only statuses of the last 1.5 s count now.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### A shortcut for the challenge

A peer may hold a key that the anchor has retired, so the entry counts only if all of this holds:

- A quorum has answered the survey, and knows of no later anchor's key or fork.
- The node's disk already held that set and fork.
- The entry's time bears out the node's clock.

### The whole argument

1. **It challenges the anchor,** and reads the log up to the answer. It then knows every fork that it can have signed for. From then on its record no longer matters for a fork block, which has only one valid value, or for anything on a fork that opened after the answer. An entry that it has asked for can stand for the answer.
2. **It surveys its peers.** Each answers with the height that its disk proves, any prevote quorum or lock above that, and the asker's newest signature that it holds. An answer is *firm* only once the peer may sign itself.
3. **It sits out the doubtful heights.** When a quorum of other validators firmly shows no commit above the node's head, the next height is doubtful. If the block at that height is a fork block, or has a prevote quorum, the height after is doubtful too, and a quorum of the set that the block would bring must also answer firmly.
4. **It trusts its record only if it is not recovering, and the chain can't do without it:** the others that vote are no quorum, a block is late, or two blocks have passed with no firm quorum. First a quorum that includes the node must show no higher commit, and the rest get a second more to answer. The node never trusts its record while over a third of the stake claims a higher block.

**Why it is safe.** An honest node signs at a height only when the height below is committed, and that commit's quorum has its precommits in their records. That quorum shares over a third of the stake with the firm quorum of step 3. So one honest validator is in both, and its answer shows the precommit. The key therefore signed nothing above the doubtful heights before this start.

Answers are tied to a new challenge and come from disk, so neither a replay nor a peer's restart weakens them. The shared validator's own record can be believed either by this same argument, applied at its own start, or by its witness. The witness is written before each signature leaves, so it matches no record that lacks a signature, unless [the memory went back too](../docs/promises.md#assumptions).

**Why it makes progress.** If the honest validators move the chain without the node, it votes again within two blocks of the survey. If they can't, the honest validators that are up still answer, firmly or not, so each reaches step 4 about a second after a quorum is linked. That is how a whole cluster comes back from a restart. A liar that claims to vote adds at most the wait for a late block, and a fork block does not restart that wait. If the quorum needs recovering nodes, as after a power cut, they get a new fork.

A node answers clients once its ledger has reached the height that a quorum showed. A recovering node counts itself toward that quorum only once three more blocks are anchored.

Clients get 503 again after the node has been paused, until a quorum has answered anew. They also get it while over a third of the stake is over 8 blocks ahead. That holds across forks: a higher fork's blocks count from its fork block, and a lower fork's from where the node left it. With a `block_interval` under a second, a node whose newest batch is under 10 s old counts only a higher fork's blocks.

An empty disk can't show that its key has never signed, but the anchor can. A key that is new since the anchor's summary signs nothing, not even a fork block, until the log has a `started` entry for it. A node that finds no such entry in step 1 saves a record that bars all heights up to the checkpoint, and then asks for the entry. So a joiner or founder needs only its key and settings.

**Why it is safe.** Every vote of a key follows its `started` entry, which no restore can lose, and step 1 would have shown an earlier entry. A key that the summary forgot was in no set after the summary, so the bar covers its votes. A later empty disk counts as lost. Keys that an older anchor registered count as having signed.

**Why it makes progress.** The record is synced before the node asks, so a crash of its process leaves either a sound record or an unstarted key.

#### One record for each key

A witness can't show that the key has since signed on another machine. So a record that no witness vouches for gets a new, random name, and the node asks for a `started` entry with that name. The node votes, and answers firmly, only while its key's newest entry names its record. Except at a key's first start, it asks only while it hears a quorum, so a second process with no links displaces nobody.

**Why it is safe.** Another machine's votes follow that machine's entry, and step 1 shows the entry. A request names the record that it replaces, and no name comes twice, so a replay changes nothing.

**Why it makes progress.** The node asks while it recovers, and a fork block needs no such entry.

#### A start must last

A restore of the anchor can lose an entry that few nodes hold. So a node votes by a record only once a quorum has saved the `started` entry that names it. Peers say so in their answers to its survey, once their own logs are fresh. The quorum is of the set that the anchor requires, so it shares an honest validator with any [roll call](../docs/anchor-protocol.md#the-roll-call), and that validator hands the entry back. A fork block needs no such wait, and nor does a record that has already voted under its name on the present fork.

#### A shortcut for step 1

A node that lags behind the anchor would wait out its lag for the answer to its challenge. So a rebooted node asks for its `started` entry at once, and peers relay the entry. Nobody knew the record's new name before this start, so a log that holds the name is as fresh as an answer to a challenge.

A peer may hold a key that the anchor has retired, so a relayed entry counts only if a quorum's answers, the node's own disk and its clock [all bear it out](start-up-guard.md#the-finer-rules).

A validator that has only restarted needs no `started` entry. If the chain is waiting for it, it asks the anchor to log its challenge as an *echo*, which counts by the same rules.
