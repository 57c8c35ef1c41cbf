# A revoked payment failed while the payment that had funded it was blocked

**Found by** a tester, a model.

**How it showed.** A wage waited for a nonce that had expired. The rent that it had paid for was re-included at once, and failed, one block before the wage came.

**Cause.** The owed line took every payment whose nonce was next, covered or not.

**Fix.** A payment that had paid is withheld while it would fail and an earlier blocked payment pays its sender. It then counts as blocked itself, so its payees wait too. Proposers leave out a copy of it, and voters refuse a batch in which it fails.

A funder that has been shelved [was covered later](shelved-funder.md).

**Cost.** The payee's later nonces wait until the funder enters or expires.

**Tests.** `TestAnOwedPaymentWaitsForTheBlockedOneThatFundedIt` and `TestAnOwedPaymentWaitsForNoFunderThatHasExpired` failed before.
