# After a joint jump of the clocks, new payments expired at once (partly open)

**Found by** a review by a model, from reading. A test of a whole node showed it.

**How it showed.** The clocks of the anchor and the only validator were an hour ahead for one batch, and were then put right. Every new payment was dropped as expired.

**Cause.** A batch's time never falls, and must not, since wallets close orders on proofs of expiry. But the node judged payments by its own clock, and told wallets that time too.

**Fix.** The door and the pool judge an expiry by the time that the next batch would get. While that is ahead, it is also the `Date` of the node's answers, which both wallets already follow.

**What lost.** Holding the node's whole clock at the batch's time. Its timeouts, deadlines and links to joiners would all be wrong with it.

**Cost.** Until real time catches up, batches all bear one time, so no payment expires and a statement's spans are off.

**The first fix missed the rivals.** A model found this by reading, and a test of the pool showed it. Rivals, the sweep and the receipt's reason still went by the node's clock. A void that the batches' time had expired thus beat the wallet's next payment for that nonce, which the node accepted and let go. Eight expired rivals had it refused. The queue now has one test of expiry.

**What no fix can reach.** A payment that waits during the jump expires, and so does a later one that a program dates by a sound clock.

- *The jump can't be refused.* When all clocks gain an hour, every process sees just what it would if they had been an hour slow and were set right, or the machines had slept. Batches that kept the old time would then pay what has really expired.
- *It can't be undone.* Once a batch with that time is final, it proves the expiry of every payment dated before it, whether or not a node has seen that one. A payer that holds such a proof signs another. To take the first after all could pay twice.
- *A node can't extend the payment,* since `expires` is signed.

The receipts are true, and no money moves. The first test asserted that expiry as right. It is now a known issue.

**Tests.** `TestWalletsPayAfterAJointClockJump`, `TestWhatTheBatchesTimeHasExpiredKeepsNoPaymentOut` and `TestOpenAJointClockJumpExpiresPaymentsEarly`.
