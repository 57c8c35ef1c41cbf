# A denied thief left the validator unable to vote

**Found by** a tester, a model, on the real programs.

**How it showed.** The thief had the signer sign 3,000 heights ahead, and for fork 1,000,000. The next node never voted. Wiping the records, as its status advised, made the key sign those heights again.

**Cause.** A signer signed any later position, while recovery assumes that lost signatures lie near the chain's head.

**Fix.** [The signer's horizon](../the-signers-horizon.md), which has the cost.

**Test.** `TestASignerGoesOnlyAsFarAsItIsShown` and `TestNothingThatAThiefHasSaidOutlastsItsLease`.
