# A rush left needed validators behind

**Found by** [the card day](../the-card-day.md), and traced in the simulator by a tester, a model.

**How it showed.** A site was lost just after a rush, and hardly a payment committed for 19 s.

**Cause.** The quorum then needed validators that were seconds behind. Catching up on a batch cost them all that voting on it would have.

**Fix.** [They execute final batches first,](../after-a-rush.md) and check the signatures when they have time. They also give up their turns and senders sooner.

**Cost.** A validator that is behind finds a lying quorum's forged payment later, and not at all if a short disk makes it delete the batch first. Signatures that it had checked before it put a batch off are checked twice.

**Test.** `TestASiteLostAfterARushWaitsLittleForTheSlowestSurvivor`, `TestOnlyAValidatorHastensAndOnlyThroughFinalBatchesBelowTheHead`, `TestAForgeryThatAHastyDraftSkipsNeverCountsAsChecked` and `TestAHastenedBatchHasItsHashesCheckedFirstAndItsSignaturesLater`. What is left is `TestOpenASiteLostAfterARushWaitsForASurvivorThatCannotHasten`.
