# A payment at a cut-off node kept a skipped order waiting

**Found by** a tester, a model, from reading. Stories showed it in both clients.

**How it showed.** A new book skipped an order for a lost book's payment, which waited behind another that only a cut-off node had. It waited until that one expired.

**Cause.** The wallet voids no nonce for which a node lists another book's payment, and any node's list counted.

**Fix.** Only a node that is up to date spares a nonce. Any node's list still holds an order.

**Cost.** None.

**Test.** `TestANodeThatIsLeftBehindKeepsNoGapOpen`, and its twin in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. It can't happen, since a wallet compares orders only with anchored nonce payments.
