# A history called a reverted payment "unpaid"

**Found by** a reviewer, a model, from reading.

**How it showed.** During a reset, `wallet history` and the live page listed "reverted, 700 unpaid". The manual says that the cluster is re-including such a payment unasked, so a payer who believes the row pays twice.

**Cause.** Every status but `committed` and `final` shared one word.

**Fix.** Only `failed` and `dropped` are "unpaid". A reverted row says "may still pay".

The page also said "This node holds it" and "no room" of a payment that a void had just replaced, as a tester saw. It now says that the node took it, and has let it go. No test reads those two sentences.

**Cost.** None.

**Test.** `TestAHistoryDoesNotCallARevertedPaymentUnpaid`, and the live page's test in a browser, which had demanded the old word.
