# Cancelling a revoked payment behind a gap made it pay

**Found by** a tester, a model, on real processes.

**How it showed.** A reset revoked two payments, and the first expired. The second could not pay, until `wallet cancel` spread its void and then voided the gap.

**Cause.** Nodes owe a revoked payment, and take it before any rival, a void too. The wallet took its void for a shield all the same.

**Fix.** No call uses a nonce below a cancelled order that has been in a block. The book's certificate shows that, or two nodes that call the lowest cancelled payment `reverted`. One node's word would let a liar keep a cancel's first void from being posted. The cancel ends when the payment expires.

**Cost.** Until then, 20 minutes at most by default, the wallet's later payments wait too. Each post below a cancelled order costs one more question to each node.

**What it leaves.** A revoked payment with no gap below it beats its void. So does one that neither the book nor two listed nodes know to have been in a block.

**Test.** `TestNoCallClosesTheGapBelowACancelledOrderThatAResetOwes` and two stories in `TestTheBookOfOrders`. The case with a certificate was seen to fail first in both.

`TestModel` demanded that every order settle within a minute of the last fault, and then failed now and then. In this case only its toy chain could meet that safely, since there a void beats a revoked payment. The minute now starts once the toy chain itself no longer shows such a payment unexpired and above a gap.

**Since the rewrite for orders,** its tests are gone. It can't happen. Orders have no nonces, so none waits behind another, and no payment lets another in. A resume that finishes an earlier wallet's cancel by nonce can still lose to that payment, and the order is then `paid`.
