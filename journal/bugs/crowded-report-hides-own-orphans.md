# After more than 16 resets, a returning holder never reported its own orphans

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A leaver came back after 21 resets. Its payment stayed `reverted` there, and 404 at the validators.

**Cause.** A report lists the 16 highest certificates, and each abandoned fork supplies one.

**Fix.** Outside a carry, the certificates that don't fit take turns of 5 s. Listing a node's own first would have failed in the same way for a node with over 16 of its own.

**Cost.** A crowded holder may wait a few turns to be heard.

**Test.** `TestEveryOrphanGetsATurnInACrowdedReport`.
