# TypeScript: `byNonce` never retried

**Found by** a tester, a model, on real processes.

**How it showed.** A fault of one second made it throw a plain error.

**Cause.** It asked each node once.

**Fix.** It retries, as other calls do.

**Cost.** None.

**Test.** "a lookup by nonce outlasts a fault" in `TestTheBookOfOrders`.
