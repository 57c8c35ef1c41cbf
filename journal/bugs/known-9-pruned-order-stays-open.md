# An order that is pruned before its book sees it stays open, and holds others

**Found by** a reviewer and a tester, both models, from reading. A story on the toy chain runs it.

**How it shows.** A call times out, the payment commits, and every listed node prunes its block before the wallet next runs. The order can't close, and other keyed orders are held.

**Why that is right.** The book sees only that its nonce is used. Its own payment may have used it, or another device's payment of any other order. The test builds both chains, with the same nonce and balance. To close the order or to free the others would be wrong on one of them, and no listed node has anything that tells them apart. So the wallet says that it can't tell, and names the cure. An archive closes the order, and `waive` or `--held pay` frees the others. An order that the wallet saw committed needs neither, since the anchor's log proves it.

**Test.** `TestAnOrderThatWasPrunedUnseenHoldsOthersUntilAnArchiveIsNamed`.

**Since the rewrite for orders,** its tests are gone. It remains for undated orders, once the ledger's table has forgotten the payment too. The account counts a payment that nobody can show, and it may be any order's. `TestAWalletThatPaysOnceAWeekNeedsNoArchive` has its story.
