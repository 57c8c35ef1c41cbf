# A liar could make an owed payment fail

**Found by** a model, by reading. The manual stated it as a limit.

**How it showed.** In the simulator, a wallet had spent what another had just paid it, and a reset revoked both payments. In its turn a liar proposed the second alone. It failed for lack of funds, and so was dropped for good.

**Cause.** Voters checked that a batch held only owed payments, and nothing about their order.

**Fix.** They also refuse a batch in which an owed payment fails, unless every earlier owed payment to its sender comes before it. Only a sender's own payments take money from it, and nonces order those, so no other reordering can change a result for the worse.

Demanding the whole order was not tried. Honest nodes read several forks' orphans in different orders, and would refuse each other's batches.

**Cost.** One more pass over the owed payments, only for a batch in which one fails.

**Test.** `TestALiarCannotMakeAnOwedPaymentFail`, `TestAnOwedPaymentMayFailOnlyAfterThoseThatPayItsSender`.
