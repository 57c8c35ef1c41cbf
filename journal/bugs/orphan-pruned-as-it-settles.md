# An orphan could be pruned moments after its payment was dropped

**Found by** a tester, a model that had not written the code, as a lead. It was then shown in the simulator.

**How it showed.** The holder deleted the batch while it still covered the block that dropped the payment. A client that polls could miss `dropped`, and had to post the payment again.

**Cause.** An orphan was retained by its own number, which may be long past when it settles.

**Fix.** While there is room, the fallback's batches stay until pruning passes the last block that settled any.

**What failed.** That alone did not help. The pool counts a payment as blocked for 10 s past its expiry, and [pruning around blocked payments](blocked-payment-pins-settled-orphans.md) deleted it meanwhile. It now judges expiry by the oldest retained block.

**Cost.** Settled orphans stay for one more retention. A restart or another reset may end that early, and a lookup then gets 410 or 404.

**Test.** `TestAnOrphanIsRetainedWithTheBlockThatSettledIt`.

**Also.** The error for a damaged `incidents` named only `data/index`. It now names `data/history` first.
