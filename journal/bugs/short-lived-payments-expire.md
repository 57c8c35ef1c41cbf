# Short-lived payments expired beside batches with room

**Found by** a model, which tested a stated limit: a payment about to expire held up its sender's later ones.

**How it showed.** On a busy simulated chain, a sender posted 100 payments that were good for 3 s. Three paid, and the rest expired.

**Cause.** An owner spread nothing behind a payment that might expire on its way, since a client could otherwise have whole chains spread for no fee. So such a sender got one payment a block.

**Fix** (`internal/payments/pool/risks.go`). An owner risks a quarter of its credit, less its debt, on those payments. Only past that does a sender wait.

**Cost.** A client that aims expiring heads at every owner now raises others' p99 from 1.44 to 1.73 s, in `TestAnExpiringHeadBurnsNoHonestCredit`. It also uses up that quarter, and short-lived payments then go one a block again. Nothing tells its payments from theirs.

**Tests.** `TestPaymentsThatExpireSoonAllPayOnABusyChain` and `TestOnlySpareCreditIsRiskedBehindPaymentsThatMayExpire`.
