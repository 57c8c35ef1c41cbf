# An empty node believed a retired key

**What happened.** After the anchor's key was replaced, one URL in an empty node's `anchor.url` led to an old home that ran alone. The node took that second history, shunned its true peers as forgers, and stayed broken after the old home was gone.

**Why.** The node knew only the key of genesis, and believed the first member that answered. The other members and every peer had the hand-over, but it reached a node only as an entry, and no true entry fits a false log.

**The fix.** A hand-over now travels apart from the log, in a member's status and in a message to each new link. Any valid one retires its key. A node whose log ends under a retired key stops answering. If the new key's terms then contradict its log, it sets its data aside and starts afresh.

**Options that lost.**
- Pinning the key in each node's config needs every operator to act at each hand-over.
- Recovering on the anchor's `other_history` would trust an unsigned refusal, which the old home gives to true logs too.
- Deleting the data would let a thief of the key in force destroy true history with a false hand-over.
- Passing over every member that lacks the hand-over would keep readers from a restore's roll call.

**Tests.** `TestAnEmptyNodeAsksEveryMemberBeforeItBelievesOne` and `TestAMisledNodeStopsAnsweringAtAPeersWordAndRecovers` both failed before the fix.

**What is left.** A node that reaches only a thief's members and peers, and has not been [given the key](node-cannot-be-given-the-key.md), sees a chain whose key was never replaced. That is a limit of the design: `TestOpenANodeThatReachesOnlyAThiefBelievesARetiredKey`.
