# One node on the old fork made TypeScript pay an invoice again

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A stranded node, which did not call itself cut off, named a revoked payment for a nonce of the new fork.

**Cause.** The lookup believed the first answer, and its floor ignored the fork that the anchor required.

**Fix.** Before it signs an order with a key, the wallet asks every node for the key's payments that are not anchored, and any signed one may hold the order. Only an anchored proof marks a nonce as known. A book of version 3 has its marks worked out afresh.

**Not mended.** A store can't list the orders that a book has shelved. So a version 3 book with over 100 closed orders keeps its old marks, but for the nonces of its open orders and those that it had missed.

**Cost.** One proof for each unknown nonce.

**Test.** The story "a node on the old fork hides no payment" in `TestTheBookOfOrders`.
