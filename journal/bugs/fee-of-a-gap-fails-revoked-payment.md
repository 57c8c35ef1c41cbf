# The fee that closed a gap failed a revoked payment

**Found by** a model, in seeds 2302 and 2904 of the random stories without yielding. It was not run on real processes.

**How it showed.** A payer voided a gap in its revoked nonces, for one fee. A later payment of its own, which had paid, then failed for want of that much. It showed in two ways:

1. The payment had been just covered, so it was not withheld for the money that was on its way to the payer. It entered right behind the void.
2. The balance had just covered all that was owed, so an order that had failed was freed for good, and took the money.

**Cause.** The line judged a payment behind a gap by the balance from before the gap was closed. Whatever closes it spends too.

**Fix.** While money is on its way to a payer, its payments behind a gap are withheld, and judged once they are next. A payer with a gap never counts as able to afford all.

**Cost.** Such a payment enters one block after the void, and no longer with it.

**Tests.** `TestTheFeeThatClosesAGapFailsNoPaymentAheadOfItsMoney` and `TestTheFeeThatClosesAGapLetsNoFailedOrderTakeAnothersMoney` failed before.
