# Replacing the anchor's key

## The problem

The genesis file named one key for good, so a leak meant a new chain. That key signed entries, notices, heads, terms, summaries, bridges and waivers. The members' certificates and the names of roll calls were derived from it too. Nothing here was chosen by timing.

## The hand-over

The first idea was an entry that the old key signs. Three cases changed that.

- A restore can lose the entry after a wallet has seen it. So the statement names no index, and comes out the same when it is made again.
- A thief could then copy that statement to the end of a false history, and hand it to a restored anchor, which would sign on with the new key. So the new key signs the entry.
- A thief who knows a later public key could forge another path to it. So the new key also signs the statement, which covers every key before.

Light wallets can't check the quorum. They know the validators only from the anchor, so a thief could name any set. The approval protects readers of the whole log, and keeps a thief of the operator's token from moving the real anchor.

## Old receipts

A rule such as "the old key counts below the hand-over's index" is worthless, since a lone entry can claim any index.

| Option | Why it lost or won |
|---|---|
| The hand-over commits to a Merkle tree of earlier proofs | It needs no anchor at the time of checking. But nodes forget old entries, a restore can leave gaps, and every stored proof would need a path. |
| Walk the batches' headers up to a proof by the new key | That is 30 MB for each day. It remains the way across a gap in the anchor's log. |
| **The anchor signs the old block again on request** | A wallet's check stays one signature. It costs a call for each anchored block, and needs the anchor to be up. |

The reissued entry has a `prev` of zeros. With its own, it would be a second signed entry at one index, which is what condemns an anchor as a second history.

## The secret

Sending it through Raft would spare the operator a copy. But the members' links rest on the old key, so its thief could ask for the new one. The operator copies a file, and members tell one another only which keys they hold.

## Wallets with no memory

Asking the anchor first was meant to be enough. A review on paper showed that any outage of the anchor would then reopen the hole, for as long as the chain lives. Refusing all final proofs in an outage would have broken a promise. So a wallet asks its nodes then, and believes a hand-over from any of them as the end of the old key, but never as the start of a new one.

The same review found that a notice signed by the old key could make a block final after the hand-over, when no roll call would take it back. A hand-over now has the notice signed and saved again, as a start does.

A run with an old home at one of the listed URLs then misled a wallet while the true anchor was up. So wallets also ask their nodes at their first call. An empty node has no such second source, since it learns who its peers are from the anchor.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### How long a node waits for the members

An empty node, or a command, waits up to a second for all the members to answer. Any other node waits only for half of them.
