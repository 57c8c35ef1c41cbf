# A resume closed this wallet's cancel with no void of the order

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** An earlier wallet and this one had both begun a cancel. `pending --wait` ended it by nonce, and another device then paid.

**Cause.** The entry stayed marked as [the earlier wallet's cancel](pending-wait-converts-the-key.md).

**Fix.** A new cancel clears the mark.

**Cost.** None.

**Test.** `TestAResumeFinishesOrdersByNonce`.
