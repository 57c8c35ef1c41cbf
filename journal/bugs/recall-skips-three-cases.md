# Three kinds of payment were still sent again uncompared

**Found by** a tester, a model, on real processes. In each case another device had paid the order, and it paid twice.

| How it showed | Cause | Fix |
|---|---|---|
| Nodes had pruned the other payment. | A recall ignored what it could not see, and so did a preview for rows that were sent. | Unseen payments recall an order, unless it was signed in spite of them. A payroll needs its list accepted. |
| A reset had revoked the order's own payment. | An order with any receipt was exempt. | Only a used nonce exempts it. |
| A stopped payroll's rows went with a second payroll's repeat. | The recall of what is in the way left out all rows. | A payroll's repeat recalls them too. |

The first two were in both clients.

**Cost.** A repeat of a committed order first asks its node whether it has committed the payment. Asking only for its fork let a node that was left behind take the payment uncompared. The first fix compared even on the order's own fork, and the tester found that this took 9 s at a lone node. If an earlier payment of the same book is pruned before the book has seen it commit, the next order's repeat pays a fee for a void, and is held until an archive is named.

A tester showed that cost on a stopped payroll, whose remaining rows `pending --wait` voided. A recalled order that was revoked also [keeps its gap open](cancel-releases-revoked-payment.md), which holds later payments up. Both are open bugs: `TestOpenAPayrollsOwnPrunedRowsVoidTheRest` and `TestOpenARecalledRevokedOrderBlocksLaterPayments` run them.

**Still open.** The revoked payment's holders re-include it when they return, whatever the wallet does. `TestOpenARevokedPaymentPaysWhatAnotherBookHasPaid` runs that.

**Test.** `TestNoPaymentIsSentAgainUncompared` and two stories in `TestTheBookOfOrders`, all seen to fail first.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. It [came back](pending-wait-pays-old-order-twice.md) for an earlier wallet's payments, and `TestAResumeFinishesOrdersByNonce` has that story.
