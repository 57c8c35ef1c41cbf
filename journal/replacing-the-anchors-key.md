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

### What nodes and wallets do, and what a thief can show

A node asks every member in its `anchor.url` for key hand-overs, at its start and from then on. It also hears of them from its peers, unless `anchor.relay` is off. Any valid hand-over retires the key that signed it, and the node passes over a member that still signs by that key. If members show different successors, the node takes the successor that most of them show, and none in a tie.

A node whose log ends under a retired key stops answering clients, and warns `key_retired`. If the new key signs for another history, and gives no waiver for entries that a restore lost, the node moves what is in `data/` into a folder `retired-DATE` there, and catches up afresh. It does the same in `archive/`, unless the new key confirms its last final block. A false history may begin with true blocks, so delete those folders only once an archive has those. The signing record stays, so a validator that voted in the false history may have to sit out.

Both wallet libraries follow each hand-over from the genesis file, by the anchor's terms. They ask before their first final proof, and again once that answer is a minute old, and believe no final proof until the new answer has come. They ask their nodes too, and two nodes' word is enough while the anchor is down. They accept nothing more of a key that any node shows to be retired. If nodes show different successors, most must agree with the anchor.

| To | The thief can show |
|---|---|
| A node, archive, member or wallet that has the hand-over | Nothing |
| An anchor that holds a roll call before the hand-over | False entries, which it takes for ones that it lost. |
| A member that has heard no majority since its start | A false list of members, until it hears its own group. It passes that list to no member that hears a group. If the list lets it hold a roll call by itself, the row above applies. |
| A new or returning node that reaches the anchor | False entries, but only as its peer, and only until the anchor's first answer. The node then starts afresh. If they held a false hand-over, it never becomes ready, and you must empty its `data/`. |
| A restore from before the hand-over, with the new secret | Nothing, once one honest node has answered its roll call. A thief who is also a validator of the backup's time can make it fail, but not sign. Restore a newer backup then. |
| A member whose home has the new secret, but is from before the hand-over | Anything, if the thief can reach its port before it has caught up. Copy a newer `keys/` into it first. |
| A wallet that neither remembers the key nor is given it | Anything, if the first nodes to answer it are the thief's, and the anchor is down or one of its URLs is the thief's too |
| A node with no `anchor.key` that is empty or from before the hand-over, if every member and peer that it reaches is the thief's | Anything, until it reaches a true one. It knows the validators only by the anchor's word, so the quorum's approval can't protect it. |
| Such a node, if most of the members that answer it are the thief's | A false hand-over, which it then holds to as a true one. Remove those URLs, and empty its `data/`. |
| A command that lists the thief's URL | False answers to calls that need no token, if the thief's server hides its key. It gets no token. |
