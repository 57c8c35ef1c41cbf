# A rolling restart lost the guard of blocked payments

**Found by** a tester, a model.

**How it showed.** The holder was a follower. After six of eight validators had restarted in turn, rivals beat revoked payments that were waiting for a nonce.

**Cause.** Nodes stopped serving fetched orphans 3 s after nothing was ready. A validator with no link to the holder then had no source.

**Fix.** A node serves the orphans in its memory for as long as any payment is blocked. Past the newest half a million payments it keeps as many again of the orphans that are still owed, and reports the gaps between.

**Cost.** Up to about a million payments stay in memory until the blocked ones enter or expire.

**Tests.** `TestAFetchedOrphanIsServedWhileItsPaymentIsBlocked`.
