# A node that was a moment behind made TypeScript hold orders

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** Behind a balancer, up to 30 of 300 orders were held.

**Cause.** The wallet looked up its own last payment, and took a 404 for pruning.

**Fix.** Only 410 means pruned, and nonces that the book has a certificate for are not looked up. That also ends the look at every unanchored nonce in each `pay`, which had taken 6.7 s for 612.

**Cost.** None.

**Test.** The seeds of `TestTheBookOfOrders` draw a node that is left behind.
