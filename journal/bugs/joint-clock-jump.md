# After a joint jump of the clocks, new payments expired at once

**Found by** a review by a model, from reading. A test of a whole node showed it.

**How it showed.** The clocks of the anchor and the only validator were an hour ahead for one batch, and were then put right. Every new payment was dropped as expired.

**Cause.** A batch's time never falls, and must not, since wallets close orders on proofs of expiry. But the node judged payments by its own clock, and told wallets that time too.

**Fix.** The door and the pool judge an expiry by the time that the next batch would get. While that is ahead, it is also the `Date` of the node's answers, which both wallets already follow.

**What lost.** Holding the node's whole clock at the batch's time. Its timeouts, deadlines and links to joiners would all be wrong with it.

**Cost.** Until real time catches up, batches all bear one time, so no payment expires and a statement's spans are off. A program that dates payments by its own clock still gets `expired`, and should go by that header.

**Test.** `TestWalletsPayAfterAJointClockJump`.
