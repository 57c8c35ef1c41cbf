# A resumed stream missed a revoked payment's `dropped`

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A payment stayed `reverted` until it expired, and its batch was pruned seconds later. A stream that resumed from before the drop got 200, and no word of it.

**Cause.** A stream works drops out from the orphans, and passed over any that were gone.

**Fix.** The index keeps an orphan until the blocks that could have dropped its payments are pruned too. If the store has deleted it sooner, a stream of an account in it that is behind that deletion gets `gone`, and a resume 410. Other accounts' streams go on.

**Cost.** An orphan's index file stays for one retention longer. The client must post the payment again to get its receipt.

**Test.** `TestAStreamMissesNoDropOfAPrunedOrphanOrIsToldSo`.
