# A wallet sent an order again after another book had paid it

**Found by** a tester, a model, from reading. Stories showed it in both clients.

**How it showed.** Two invoices were signed, and reached no node. Another device paid the second, with the first one's nonce. A repeat, a later order or a resume then sent the second's old payment, and it paid twice.

**Cause.** A book compared only before it signed. Only a payroll's rerun did so before it sent.

**Fix.** A wallet compares before it sends again an order or row that it has not seen in a block. If a like payment has come since the signature, and the nonce is unused, it recalls its own. That is a cancel which ends in `lapsed`, so the order is then held like any other, with the usual answers. Refusing to send would have needed new advice, and would have left a copy at some node free to pay.

**Cost.** One comparison for each repeat, and for settling what `Sign` gave. A recall costs the fee, even if the like payment was for another debt. The comparison gets about 9 s, since one node must be enough to see an order through. Go gives it half of a shorter call. TypeScript can't tell a call's length, and a tester found that it never sent in one of 8 s, so it now stops after 4.5 s if two nodes have not answered. If it fails, the wallet [compares with one node](repeat-at-a-lone-node.md).

A repeat that timed out before its first post said "nothing was sent", which a recall made common. Only an order with no ID says so now.

**Test.** `TestAnOrderThatAnotherBookHasPaidMeanwhileIsNotSentAgain`, and five stories in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. It [came back](pending-wait-pays-old-order-twice.md) for an earlier wallet's payments, and `TestAResumeFinishesOrdersByNonce` has that story.
