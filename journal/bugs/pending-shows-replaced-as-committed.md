# `wallet pending` called a replaced payment committed

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** With a stranded node listed first, it showed a revoked payment's old receipt, and no warning.

**Cause.** A node that gave neither a proof nor a refusal ended the search.

**Fix.** The wallet asks node after node who used the nonce, and `Refresh` reports what stays unproven. A receipt of a fork that the anchor has ended is shown as reverted.

**Cost.** None.

**Test.** `TestAnySignedPaymentHoldsAnOrder`.

**Since the rewrite for orders,** its tests are gone. `TestAnOrderThatIsLeftUnsettled` has its story.
