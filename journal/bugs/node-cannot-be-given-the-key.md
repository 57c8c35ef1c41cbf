# A node could not be given the anchor's published key

**Found by** a model that reviewed the limits of the design.

**How it showed.** An empty node that reached only a thief believed a retired key, whatever its operator knew.

**Cause.** Only wallets had such a setting.

**Fix.** `anchor.key` retires every line of keys that lacks it. A node without it still sees just what it would on a chain whose key was never replaced.

**Cost.** A wrong key keeps the node unready, with `key_retired`.

**Test.** `TestANodeThatIsGivenTheKeyBelievesNoThief`. Its case without the setting is the open test beside it. It fails with the setting taken out. Nothing noticed if thieves could outvote the published key, so `TestThePublishedKeyOutweighsAnyNumberOfThieves` was added.

**The test's own race.** Its first form began the true chain after the thief's, and the true payment was then `replaced`. We guessed that the node had passed on the thief's payment or entries. A trace showed that the empty true validator had fetched the thief's *blocks* from it, in 22 runs of 24, also with `anchor.relay` off. The test's thief uses that validator's own key, so a true quorum had certified them. `TestAMisledNodeStopsAnsweringAtAPeersWordAndRecovers` had the same race, and failed 2 runs of 36 on two busy cores. The true chain now comes first in both, and the node keeps running throughout. Each then passed 36 of 36.
