# An order that had failed took a later deposit

**Found by** a tester, a model.

**How it showed.** An order of 500 failed. Its payer deposited 1,000, and paid a shop 900. After a reset revoked all three, the first order paid and the shop's failed.

**Cause.** The new fork makes deposits first, and the fallback threw each payment's result away.

**Fix.** The pool knows which owed payments had failed. If such an order would now pay, it is withheld until all orphans are fed and no other owed payment is ready.

**What it does not cover.** A nonce payment that had failed still took the money. The deposit is made before anyone has seen the orphans, and the sender's next nonce can't enter before the failed one. [That has its own fix](failed-nonce-payment-takes-later-deposit.md).

**A hostile proposer** could at first still put the order first, or move any payment that had failed behind later money. Voters now refuse a batch in which such a payment pays out of its turn, while one of its sender's that had paid does not. Refusing every such batch was not built: a liar that keeps some voters waiting for orphans could then have them refuse honest batches. `TestNoProposerPutsAnOrderThatHadFailedFirst` and `TestNoProposerPutsAPaymentThatHadFailedAfterLaterMoney` failed before.

**Cost.** An orphan with a withheld order is sent whole, and so are those behind it in the pool.

**Tests.** `TestAnOrderThatHadFailedTakesNoMoneyFromOneThatHadPaid` failed before.
