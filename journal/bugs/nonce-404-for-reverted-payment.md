# A reverted payment's nonce was called unused

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With 2,100 reverted payments of one sender, `/nonces/0` gave 404.

**Cause.** The lookup read only the newest 2,048, and dropped the flag that said so.

**Fix.** It looks at every discarded batch. Nonces in one batch are consecutive, so that takes two reads for each at most.

**Cost.** It lists all the account's places in those batches.

**Test.** `TestANonceIsFoundAmongAnyNumberOfRevertedPayments`.
