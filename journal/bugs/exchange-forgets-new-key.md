# After a restart, the exchange believed a retired key of the anchor

**Found by** a tester, a model, on real processes.

**How it showed.** With the anchor down, one of four nodes proved a made-up payment by the retired key, and the exchange credited it.

**Cause.** The book did not keep the anchor's key. And each node's reader asked only that node whether the key had been replaced.

**Fix.** The book keeps the newest key, and the next start believes none from before it. The other half is mended in the client.

**Cost.** None.

**Test.** `TestTheBookRemembersThatTheAnchorsKeyWasReplaced`.
