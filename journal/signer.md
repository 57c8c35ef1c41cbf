# The signer

**The problem.** One plain key, in the process that faces the network, voted, moved stake and approved rules. A node that was [restored with its memory](bugs/restored-memory-signs-twice.md) signed twice. A reboot that the quorum needed cost a reset, unless the operator had a volume for [a lasting witness](lasting-witness.md).

**The choice.** The key and the record live in a second process, and the node keeps a copy of the record. [The manual](../docs/starting.md#with-a-signer) has the rules. They replace the lasting witness.

## When to trust the record

The first design had a counter, trusted a signer whose own witness vouched, and let a running node vouch for a rebooted signer. A model attacked it on paper, and a second version too. Each story below is now a test.

| Rule that was dropped | Story | What took its place |
|---|---|---|
| A counter | The two syncs overlap, so two nodes can each hold a different write 101. A restored node repeats its counter, and its random numbers too. | A digest that hashes the write and the digest before it |
| A sound signer is enough | A signer that is restored with its memory looks sound. A second node with an old copy wins the lapsed lease, and signs twice after one restore. | The copies must agree, or the key recovers |
| A running node vouches, with no restart | A node sleeps, another takes over, and the signer's disk goes back. The sleeper's copy agrees. | A rebooted signer makes its node start afresh, and so read the anchor's listing |
| A trusted record keeps its name | A home is copied to a new machine, and the move is rolled back with the signer's disk. The old machine's witness still vouches. | A new name, unless both memories vouch |
| Statements name only the lease | A restored node relinks, and answers surveys from its old disk until its first write. | They name the digest, which made a lease's number needless |
| A fork block needs no record | The signer can't tell it from another block, so a stolen node got a precommit for every past height. | The record keeps the lowest ballot of its fork |

**What is left can't be mended while a reboot is free.** A signer that reboots beside a running node looks exactly like a signer's old disk beside a node's old memory. So the key is faulty if both go back to one write and either has its memory. Snapshots from different moments are safe even with both memories, which the first design did not give.

A node that sleeps through a takeover keeps its old links, and its reports on them carry no signature. At first only its next renewal stopped it, which is a clock. Now its report of a reset waits for a write that set out after that reset. A survey needs no such wait, since the asker's link is newer than the asker's start, and its handshake needed the digest.

## Statements

A node signs far more than votes: bulletins, envelopes, parts, words, polls and handshakes.

- **A delegated key** would need no calls. It changes every signed message, and a restored or stolen node could use it until it expired. Not built.
- **Calls that the loop waits for** would stop a node for the whole timeout of a dead signer. Not built.
- **Chosen:** work that is off the loop already calls the signer and waits. The loop's statements gather into one call at a time, and a failure loses them as a bad link would. A local key answers at once, so the simulator's seeds did not change. No form on the wire changed, so no protocol is needed.

The signer hashes a listed tag with the node's values. A digest has no separator after its tag, and the first draft of transactions had taken the tag of the overlay's envelopes, which would have let a stolen node spend the validator's money. A test in `internal/layout` now holds the tags apart.

## The standby

**Its promise is weaker, and no rule mends that.** Signer, holder and standby are three copies. Writes reach the first two, and a takeover reads the first and third, so the signer is the only overlap. Having the standby confirm each write would not help either: it must be dropped when it dies, and can't know that it was. So a standby is a setting, off by default. A holder that is alive is still safe, since its stale calls put the takeover off, and its copy then shows the signer to be old.

| Question | Chosen | Not built |
|---|---|---|
| How does it become the validator? | It is an ordinary follower, and changes its key in place. Five machines had a copy of the key, and three are rebuilt as at a start. | A new start, which loads the ledger again. A new replica on the loaded store, which would announce all its history again. |
| How do peers give up the old links? | A bit in the hello. A handshake needs the present digest, so the newest one is the holder's. | A lease number, which is the node's own word and which a thief could set to the largest |
| What of the key's acknowledgements? | Each call tells the signer what the node holds, which it keeps in memory. The standby answers no roll call until it holds as much, or a later block's notice. | A write for each, which would put a sync on the way to every `final`. Waiting for a later block alone was built first, and left a roll call stuck in 3 seeds of 100. |

The bit is set only once the lease has changed hands, so that two signers with one key don't take each other's links in turns. At first only a standby set it, and a model that followed the manual found that a stolen node kept its links against its replacement.

**What the first runs showed.** `signer-standby` had a worst final wait of 6.8 s. The lost node had just precommitted, and the standby lacked that prevote quorum, so its report counted only in part and the reset waited 4.5 s. The signer now keeps the quorum, and the standby takes it. Another second went on the survey's wait for peers beyond a quorum, which is dropped for a record that a signer has just confirmed.

The simulator found two nodes taking over in turns for good. A holder counted as unwell until it was ready, which with a lagging anchor took longer than the 5 s that it had. Now only one that is cut off, far behind or loading does.

Dropping the wait moved one seed of the power cut's script onto an older fault. A node that had a roll call's outcome from a peer did not acknowledge its saved notice again until its own poll came back, 4 s later. Another seed then showed that a notice from before the cut was never pushed, so nodes that lacked it waited as long. Both are mended.

## A roll call after a takeover

The rule on acknowledgements above could hold a roll call up for ever, in about one seed of 300 with `-signers -group`. The standby had taken over from a signer that did not know what the key had acknowledged, or it lagged. It could learn no more, since an anchor serves nothing during a roll call, and the node that knew only stood by.

| Option | Outcome |
|---|---|
| The signer saves the holdings | Not built. It puts a sync on the way to every `final`, and helps neither a wiped signer nor a standby that lags. |
| The displaced node tells the signer what it holds | Not built. It turns unknown holdings into known ones, which a standby that lags still can't reach. |
| The displaced node tells the signer that the anchor has taken its answer | Not built. The anchor's reply has no signature, so a false proxy could have the key counted too early. |
| The answer names the other node, and the anchor counts it once that one has answered under its own key | Chosen. The anchor then has all that either node holds, whatever the signer has forgotten. |

A standby therefore always polls the anchor. The signer names a partner only if it allows exactly two nodes. A partner that has lost its data, or that replaces the node which acknowledged, counts as a lost disk, as a single node's would.

With that, a takeover can no longer make a roll call wait for more than it did. So a standby also takes over during one, once the holder has been silent for 5 s. That ends the second halt, in which both nodes stood by, and spares the operator when the active node is dead.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

The other node then starts afresh, and stands by. If the chain can do without the validator, the new active node first sits out a block or two, as after any restart. A standby waits while the anchor is down, since it could not vote. Peers must run protocol 8's release, or they take 3 s to give up the old node's links.
- The signer notes which of the anchor's entries, notices and commits the active node has acknowledged, and the last roll call that it has answered. After a takeover the new active node normally holds as much. If it lags, or the signer has restarted and does not know, its answer to a [roll call](../docs/anchor-protocol.md#the-roll-call) counts only once the other node has answered too. So allow just two nodes, and deny one that you replace. If the other node stays down, all the anchor's members restart before another block is final, and the quorum needs this validator, they need [`--alone`](../docs/anchor.md#if-the-validators-are-gone).

[A signer](../docs/signer.md) keeps the record, and its node keeps a copy. Both apply each write by the same rules, and a signature leaves only once both have synced it. Each write gives the record a new *digest*, and names the digest that it builds on. The signer refuses any call that names another, and the node then starts afresh.

Before step 1, the node shows its copy and takes the *lease*, which is one more write. The record is trusted if the two are at most one write apart, no witness contradicts either, and one of these holds:

- the node's witness vouches for its copy;
- the signer's witness vouches for its own; or
- the signer's volume is declared never to be restored.

Otherwise the node is recovering, even if the signer looks sound. Unless both witnesses vouch or the volume is declared, a trusted record also gets a new name. A signer that has rebooted with no declaration serves nothing until its node has started afresh.

**Why it is safe.** One write is on its way at a time, so a crash leaves the copies at most one apart, and the newer has every signature that left. If either machine goes back further, they disagree. If both go back to the same write, neither has a witness, unless its memory went back too. A machine that was left behind at that write still has its witness, but its record's name is no longer listed. Here the lease's half second only decides who waits.

[A standby](../docs/signer.md#a-standby) has no copy that agrees. If the operator allows one, it gets the record and its prevote quorum from a signer that vouches for itself, under a new name, and then takes every step of a start. A node that shows a later ballot than the signer's gets the lease at once, as recovering. So a signer that has gone back is found out unless its node stays silent for the half second.

The signer also signs the node's *statements*, such as its polls, words and envelopes, and its TLS handshakes. Those name the digest too, so a node with an old record opens no links. It signs a statement only if its tag is on a fixed list, and hashes it itself. While its signer is out of reach, a node gives no firm answer, and says that it does not vote. Its report of a reset counts in full only once the signer has taken a write since that reset.
