# `pay.mjs` took a reverted payment's nonce

**Found by** a reviewer, a model, from reading. A proxy that plays the moment of a reset showed it, before a real node.

**How it showed.** The account's committed nonce had fallen back by one. The script signed with it, lost to the earlier payment, and exited 1 with `replaced`. Had no holder carried that payment, the new one could have revoked it.

**Cause.** It used the committed nonce, which the API's manual forbids.

**Fix.** It waits out a reset, and passes the nonces that the node lists as not anchored.

**Cost.** One more call.

**Test.** `TestPayFromJavaScript`, in `takesNoRevertedPaymentsNonce`.
