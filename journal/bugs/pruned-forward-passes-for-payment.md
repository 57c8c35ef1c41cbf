# A pruned forward passed for a payment

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** A repeat said that the ledger had paid an unpaid order, and voided its plain spelling.

**Cause.** A record names no terms, and an unverified former spelling counted as an outcome.

**Fix.** It ends nothing, and the error says that the order may or may not have paid. A forward that overdraws would show in its record, but would then pass for a dropped order, which must never pay.

**Cost.** A device without the forward's book needs an archive.

**Test.** `TestAPrunedForwardIsNoOutcome`.
