# A nonce payment that had failed took a later deposit

**Found by** a tester, a model, with [the same bug in orders](failed-payment-takes-later-deposit.md).

**How it showed.** Nonce 0 failed, a deposit came, and nonce 1 spent it. After a reset nonce 0 paid, and nonce 1 was dropped.

**Cause.** The new fork makes deposits first, and the ledger had every covered payment pay.

**Fix.** Protocol 7 lets it [fail again](../failed-nonce-payments.md), in the batch of the payment that needs the money.

**Cost.** A switch of version. The sender's later payments wait until all orphans are read, and go in a whole body.

**Tests.** `TestANoncePaymentThatHadFailedTakesNoLaterDeposit` was an expected failure. `TestAPaymentThatHadFailedTakesNoLaterDepositAfterAReset` runs it in the simulator, and fails on protocol 6. `TestNoPaymentYieldsToOneThatLeavesEnoughForIt` holds the ledger's rule.
