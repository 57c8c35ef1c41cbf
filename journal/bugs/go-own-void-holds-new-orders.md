# An intact Go book held new orders because of its own void

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A payment voided or resent an earlier nonce. After pruning, that nonce counted as unseen.

**Cause.** Nothing asked how the payments that were sent ahead had ended.

**Fix.** When a call's payment is proven, it also proves the earlier ones that no call waits for. The book keeps a void, and its certificate, until its nonce is known.

**Cost.** One proof for each such payment.

**Test.** `TestAnIntactBookHoldsNoOrder`.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
