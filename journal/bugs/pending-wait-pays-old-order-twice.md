# `pending --wait` paid an earlier wallet's order that another device had paid

**Found by** a tester, a model, on real processes.

**How it showed.** The office had signed two invoices by nonce, and no node got them. A laptop paid the second with the first one's nonce. After the upgrade, `pending --wait` sent the second too.

**Cause.** The rewrite for orders sent such payments with no comparison, which brought back [an old bug](resent-order-is-not-compared.md).

**Fix.** A resume waits until the key's committed payments are final, and compares. It voids the nonce of each order that a payment with its salt, or a like one from around its signing, may have paid. Merely not sending would leave a copy at some node free to pay.

**Cost.** A fee for each void. Past 100 voids it advises a conversion, which costs one.

**Test.** `TestAResumeFinishesOrdersByNonce`.
