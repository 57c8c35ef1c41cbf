# The signer

**The problem.** One plain key, in the process that faces the network, voted, moved stake and approved rules. A node that was [restored with its memory](bugs/restored-memory-signs-twice.md) signed twice. A reboot that the quorum needed cost a reset, unless the operator had a volume for [a lasting witness](lasting-witness.md).

**The choice.** The key and the record live in a second process, and the node keeps a copy of the record. [The manual](../docs/starting.md#with-a-signer) has the rules. They replace the lasting witness.

## When to trust the record

The first design had a counter, trusted a signer whose own witness vouched, and let a running node vouch for a rebooted signer. A model attacked it on paper, and a second version too. Each story below is now a test.

| Rule that was dropped | Story | What took its place |
|---|---|---|
| A counter | The two syncs overlap, so two nodes can each hold a different write 101. A restored node repeats its counter, and its random numbers too. | A stamp that hashes the write and the stamp before it |
| A sound signer is enough | A signer that is restored with its memory looks sound. A second node with an old copy wins the lapsed lease, and signs twice after one restore. | The copies must agree, or the key recovers |
| A running node vouches, with no restart | A node sleeps, another takes over, and the signer's disk goes back. The sleeper's copy agrees. | A rebooted signer makes its node start afresh, and so read the anchor's listing |
| A trusted record keeps its name | A home is copied to a new machine, and the move is rolled back with the signer's disk. The old machine's witness still vouches. | A new name, unless both memories vouch |
| Statements name only the lease | A restored node relinks, and answers surveys from its old disk until its first write. | They name the stamp, which made a lease's number needless |
| A fork block needs no record | The signer can't tell it from another block, so a stolen node got a precommit for every past height. | The record keeps the lowest ballot of its fork |

**What is left can't be mended while a reboot is free.** A signer that reboots beside a running node looks exactly like a signer's old disk beside a node's old memory. So the key is faulty if both go back to one write and either has its memory. Snapshots from different moments are safe even with both memories, which the first design did not give.

A node that sleeps through a takeover keeps its old links, and its reports on them carry no signature. It learns that it is stale at its next renewal, within 100 ms of waking. A survey is not affected, since the asker's link is newer than the asker's start, and its handshake needed the stamp.

## Statements

A node signs far more than votes: bulletins, envelopes, parts, words, polls and handshakes.

- **A delegated key** would need no calls. It changes every signed message, and a restored or stolen node could use it until it expired. Not built.
- **Calls that the loop waits for** would stop a node for the whole timeout of a dead signer. Not built.
- **Chosen:** work that is off the loop already calls the signer and waits. The loop's statements gather into one call at a time, and a failure loses them as a bad link would. A local key answers at once, so the simulator's seeds did not change. No form on the wire changed, so no protocol is needed.

The signer hashes a listed tag with the node's values. A digest has no separator after its tag, and the first draft of transactions had taken the tag of the overlay's envelopes, which would have let a stolen node spend the validator's money. A test in `internal/layout` now holds the tags apart.

## The standby

It is not built. The signer has the whole record, and `Keeper.judge` is the one place that decides. A standby needs a sound signer to be trusted though the copies differ, which is the second row above. That is no oversight of a rule: signer, holder and standby are three copies, writes reach the first two, and a takeover reads the first and third. So a standby must either follow every write, or come with a weaker promise. The signer would also have to keep the prevote quorum and the node's acknowledgements.
