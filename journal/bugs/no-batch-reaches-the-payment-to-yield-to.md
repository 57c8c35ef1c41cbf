# No batch reaches the payment that a failed one must yield to

**Found by** a model, as it built [the rule for yielding](../failed-nonce-payments.md).

**How it shows.** A revoked nonce payment had failed, and is now covered by a later deposit. More than a batch of its sender's payments, or a gap, lies between it and the payment that had spent the deposit. So it pays, and the later one fails.

**Cause.** The ledger lets a covered payment fail only if the same batch shows why.

**An attempt that failed.** [A patch](../alternatives/yields-without-excuse.patch) drops that condition, and leaves the matter to voters, who have read the orphans. The open test then passes. But the ledger takes `insufficient_funds` for any covered payment: seven cases of `TestPaymentRules` fail with "the wrong result was accepted". A carry is checked only by that rule, so a hostile old set could fail whatever it liked, and so could a proposer whose voters had not read the orphans. No replay would show it. That is a worse wrong answer than the one that it mends.

**Fix.** In [the replay](../replay.md), an entry that had failed fails again wherever it is, and every voter works that out from the orphans. A carried batch of a hostile old set can still claim it, but only on a fork that follows a reset.

**Test.** `TestWhatComesOfARevokedPayment`.
