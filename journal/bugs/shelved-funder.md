# A revoked payment failed ahead of a shelved funder

**Found by** a model, as the gap that [an earlier fix](payee-of-blocked-payment-fails.md) left.

**How it showed.** In a test of the pool, a wage was blocked and shelved. The rent that it had paid for was re-included, and failed.

**Cause.** The shelf kept no payee. It had four more gaps of the kind: an orphan that was read again went behind the later ones, a copy of a shelved rent could enter and fail, a stop could pass a shelved row, and an order that had failed could take a shelved one's money.

**Fix.** The shelf [keeps notes by account](../shelf-notes.md), and the pool puts late orphans back in their old sequence.

**Cost.** One more look-up in the ledger for each sender and payee that is shelved, and the notes' memory.

**Tests.** `TestAnOwedPaymentWaitsForAShelvedFunder`, `TestNoStopOrFailedOrderPassesAShelvedRow` and `TestAShelvedPaymentThatHasEnteredBarsNoConversion` failed before. `TestAnOwedPaymentWaitsForNoShelvedPaymentThatCameLaterOrHasEntered` holds the other side.
