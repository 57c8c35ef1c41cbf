# A final deposit turned `reverted` once its node pruned

**Found by** a tester, a model, on real processes.

**How it showed.** A reset discarded a deposit, and the new fork made it in another batch. After the node had pruned that block, it called the deposit `reverted`.

**Cause.** Only the discarded batch was left, and history took a movement that it found only there for one that was still to be made.

**Fix.** A movement is `reverted` only while the anchor's log has it beyond the final ledger's count. Otherwise the answer is 410, and an archive is asked.

**Cost.** None.

**Test.** `TestAMovementThatAResetMadeAgainNeverTurnsReverted`, for an opening, a deposit and a claim. It fails with the check taken out.

**What would not do.** The count of movements alone settles only a claim, since a deposit's entry has no number.

**A twin.** A tester, a model, saw by reading that the entry of a discarded change of rules would be called `dropped`, though the new fork can make it. It is now unknown until then: `TestADiscardedChangeOfRulesIsNotCalledDropped`.
