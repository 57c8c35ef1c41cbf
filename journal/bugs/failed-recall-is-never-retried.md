# A repeat that began offline paid what another book had paid

**Found by** a tester, a model, on a real cluster, in both clients.

**How it showed.** One device's posts were lost, and another paid the order. The first repeated it, and its network came back 11 s into the call, or 6 s in TypeScript. The order was final twice.

**Cause.** The [recall](resent-order-is-not-compared.md) ran once, as the call began, and its failure was dropped. The posts were retried for the rest of the call.

**Fix.** The recall comes before each post, until one has succeeded, and only once the node that is to get the post has answered a read. A retry without that read would leave a hole, since the network can come back as a recall runs out. For the orders in a payment's way, Go now reads the account before it recalls, as TypeScript did.

**Cost.** One more read for each repeat. While comparisons fail, each post waits for one, and not only the first.

**What it left.** If a node answered and the comparison still failed, the payment was sent: see [the lone node](repeat-at-a-lone-node.md).

**Test.** `TestARepeatThatBeginsOfflineComparesOnceItIsBack` and two stories in `TestTheBookOfOrders`, all seen to fail first.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestWhatWasMendedForNoncesHoldsForOrders` has its story, which found [another bug](offline-start-needs-two-nodes.md).
