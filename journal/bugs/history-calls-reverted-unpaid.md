# A history called a reverted payment "unpaid"

**Found by** a reviewer, a model, from reading.

**How it showed.** During a reset, `wallet history` and the live page listed "reverted, 700 unpaid". The manual says that the cluster is re-including such a payment unasked, so a payer who believes the row pays twice.

**Cause.** Every status but `committed` and `final` shared one word.

**Fix.** Only `failed` and `dropped` are "unpaid". A reverted row says "may still pay".

**Cost.** None.

**Test.** `TestAHistoryDoesNotCallARevertedPaymentUnpaid`, and the live page's test in a browser, which had demanded the old word.
