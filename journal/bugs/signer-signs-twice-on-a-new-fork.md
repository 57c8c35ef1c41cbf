# A thief of a node had its signer sign twice on a new fork

**Found by** a tester, a model, on the real programs.

**How it showed.** The thief showed a copy whose `First` lay far above its `Last`. Ordinary votes then lay below `First`, where the signer signs any late fork block.

**Cause.** `First` must be no higher than anything that is signed on its fork. The signer took it from a copy unchecked.

**Fix.** A `First` that is not at or below its own record's `Last` counts as the lowest position of the fork.

**Cost.** None.

**Test.** `TestNoCopyOrCallMakesASignerSignTwice` makes 40,000 hostile calls. Without the fix it fails on its sixth seed. The first script no longer reaches its case, since [the horizon](../the-signers-horizon.md) refuses its fork first.
