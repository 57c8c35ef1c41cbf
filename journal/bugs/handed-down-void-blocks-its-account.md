# A void kept its payment out, and never entered

**Found by** a tester, a model.

**How it showed.** After a rolling restart, a payment and its account's next one stayed `pending`, and the void got 404.

**Cause.** Every validator had the void only as a notice, which is never proposed. It still refused the payment.

**Fix.** A node that refuses a client's or a follower's payment for a void takes that void up as posted. It already did so if the void came second.

**Cost.** None.

**Tests.** `TestAVoidThatKeepsAPaymentOutEntersInItsPlace` failed before. It needs no follower.
