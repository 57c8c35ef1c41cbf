# A discarded payment that no node holds was never reported `dropped`

**Found by** reviews of the protocol, which were models.

**How it showed.** A whole set dies with a committed payment, and a reset replaces it with nodes that never saw the batch. They answer 404 for its ID, even once it has expired.

**Why no lookup can do better.** Take two runs. In one the old set committed the payment and died. In the other it died first, and the payment, with a later expiry, is still on its way. The anchor took no proof in either, so the new set has received the very same bytes. An ID is a hash and shows no expiry, so a node that said `dropped` in the first run would say it in the second, of a payment that then pays. To tell them apart, the anchor would have to learn of each block before any receipt for it, and then `committed` would be `final` under another name.

That argument takes the ID as given. One that showed its expiry would let a node say `dropped` once that time is final, if it has every block of the hour before. A set that joined by a snapshot does not, and the answer could have no proof. Stored IDs can't change either, since they are what was signed. So it would narrow the case and not end it, and it was not built.

**What works.** The payer still has the payment, and posts it again. That shows the node its nonce and expiry, so it is re-included, or `dropped` as `expired` or `replaced`. No test had shown that for a payment with no holder; the new one passed at once. The wallets post again when nodes don't know an open order's payment.

**A rival can take the nonce meanwhile.** That has the same cause. The new set can't tell an absent holder from none, and promise 5 makes it go on. It can't hold back one sender either, since it does not know whose payments were discarded. Only the payer can sign a rival, and the payee is told `committed`, not `final`.

**Tests.** `TestAPaymentWithNoHolderIsSettledWhenItsPayerPostsItAgain`. `TestOpenAPaymentWithNoHolderIsNeverReportedDropped` still shows the 404.
