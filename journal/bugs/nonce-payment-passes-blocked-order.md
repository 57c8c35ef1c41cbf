# A nonce payment shut out its key's blocked first order

**Found by** a tester, a model, on real processes.

**How it showed.** A payer posted nonce 0 while its revoked first order waited for money. The order could then never enter.

**Cause.** Nonce payments always passed, in case one closed a gap. None can help a first order.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestNothingOfItsPayersPassesAWithheldFirstOrder` failed before.
