# A node could not be given the anchor's published key

**Found by** a model that reviewed the limits of the design.

**How it showed.** An empty node that reached only a thief believed a retired key, whatever its operator knew.

**Cause.** Only wallets had such a setting.

**Fix.** `anchor.key` retires every line of keys that lacks it. A node without it still sees just what it would on a chain whose key was never replaced.

**Cost.** A wrong key keeps the node unready, with `key_retired`.

**Test.** `TestANodeThatIsGivenTheKeyBelievesNoThief`. Its case without the setting is the open test beside it. Its first form kept the node running while the true chain began, and the true chain's payment was then `replaced`. We guess that the node passed on the thief's payment of that nonce, or his entries before the hand-over, and did not trace it.
