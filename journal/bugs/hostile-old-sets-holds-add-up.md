# A hostile old set's holds added up

**Found by** a model in the simulator, in the [eleventh review](../eleventh-review-of-the-protocol.md). The test's limit on the sum was then dropped.

**How it showed.** The old set promised each of 15 needed voters orphans of its own, in turn. Payments were held up for 54.6 s of 90, against a bound of 46 s.

**Cause.** Each voter refused all other payments for 4 s on its own knowledge, so one was enough to stop a bare quorum.

**Fix.** A voter refuses payments that merely *might* take an owed nonce only while over a third of the stake says that it is at work on the fallback too. Alone, it still keeps them out of its own batches, and still refuses a known rival. The same attack now holds payments up for 2 s in all.

**Cost.** A needed holder no longer guards the nonces that it has yet to read, for the one hop until a third has heard of it. That was never promised.

**Still open** with liars in the new set too. They give each voter false company, and the holds then add up to 51 s. Asking for two-thirds would end that, but silent liars could then let a rival past a third that is reading. A delay is the lesser harm.

**Test.** `TestEachVoterHoldsPaymentsBackOnlyBriefly`, which has its limit on the sum back. `TestOpenLiarsInBothSetsMakeHoldsAddUp` is expected to fail.
