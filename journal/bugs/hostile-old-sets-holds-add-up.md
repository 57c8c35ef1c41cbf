# A hostile old set's holds added up

**Found by** a model in the simulator, in the [eleventh review](../eleventh-review-of-the-protocol.md). The test's limit on the sum was then dropped.

**How it showed.** The old set promised each of 15 needed voters orphans of its own, in turn. Payments were held up for 54.6 s of 90, against a bound of 46 s.

**Cause.** Each voter refused all other payments for 4 s on its own knowledge, so one was enough to stop a bare quorum.

**Fix.** A voter refuses payments that merely *might* take an owed nonce only while over a third of the stake says that it is at work on the fallback too. Alone, it still keeps them out of its own batches, and still refuses a known rival. The same attack now holds payments up for 2 s in all.

**Cost.** A needed holder no longer guards the nonces that it has yet to read, for the one hop until a third has heard of it. That was never promised.

**With liars in the new set too,** each voter had false company, and the holds still added up to 51 s. Asking for two-thirds would have let silent liars get a rival past a third that is reading. So reports now say who holds payments back, and every node counts all validators' holds against 12 s, which owed payments buy back. The attack now costs 12.9 s. By reading, the same count stops promises that are aimed at each proposer in its turn, which needed no company.

**Its cost.** A lying validator can use up those 12 s by its word alone, where it needed an orphan's certificate to use up each node's 4 s. Unread nonces are then guarded only while a holder keeps up. Known rivals are refused as before.

**Test.** `TestEachVoterHoldsPaymentsBackOnlyBriefly`, which has its limit on the sum back. `TestLiarsInBothSetsCannotMakeHoldsAddUp`, `TestOthersHoldsCountUntilOwedPaymentsBuyThemBack`.
