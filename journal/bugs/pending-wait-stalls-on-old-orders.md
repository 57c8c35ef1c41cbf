# `pending --wait` stalled behind an earlier wallet's expired order

**Found by** a tester, a model, on real processes.

**How it showed.** Of two nonce payments that no node had got, the first expired. The command sent the second, and waited until its timeout.

**Cause.** Nothing used the first one's nonce.

**Fix.** A resume fills each free nonce below an open payment with a void.

**Cost.** A fee for each.

**Test.** `TestAResumeFinishesOrdersByNonce`.
