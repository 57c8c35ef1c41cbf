# After a second reset, a next nonce waited behind a later one

**Found by** a tester, a model. [Our own change](../owed-in-sequence.md) had caused it.

**How it showed.** One fork had a shop's nonce 1, and the next fork its new nonce 0. Resets revoked both. Nonce 0 stayed `reverted` until nonce 1 had expired.

**Cause.** Nonce 1 came first in the line, and was blocked. A stranger's blocked payment also paid the shop, so all of the shop's further payments waited, nonce 0 among them. The random stories have only one fork.

**Fix.** A sender's next nonce waits only for money that it lacks itself.

**Cost.** None.

**Test.** `TestNoNonceWaitsBehindItsSendersLaterOneFromAnotherFork` failed before.
