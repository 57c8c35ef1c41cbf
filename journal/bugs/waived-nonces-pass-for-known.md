# A migration took nonces that a book had waived for payments that it knew

**Found by.** Two testers, both models, by reading. The first fix covered only nodes that still had the payments. It was never released.

**How it showed.** A book of format 4 had waived another device's pruned payments. The migration found the count whole, and asked for no other book and no `--trust-book`. The other device's IDs then paid again.

**Cause.** A book's `compared` mark covers both the nonces that it has seen and those that it has waived.

**Fix.** A nonce counts only if the book lists it as seen, or has an ended order or a stranger's payment with it.

**Cost.** A compacted book no longer vouches for a nonce that only a void used, so such a key needs an archive or `--trust-book`.

**Test.** `TestAWaivedNonceIsStillLacking`, which failed first.
