# TypeScript: an order that an earlier release had settled paid again

**Found by** a tester, a model, on real processes.

**How it showed.** One store signed an invoice by nonce, and another settled it. After the upgrade, the second paid the invoice again.

**Cause.** That release filed an unknown payment under a made-up key, and the new wallet took that entry for the payment's owner. The test showed more: `resume` paid such an entry as an order of its own once the conversion had stranded it.

**Fix.** An entry with a made-up key whose payment is among the book's strangers owns nothing, and is no open order.

**Cost.** None.

**Test.** "a payment that a released book only settled is still its own order's" in `TestTheBookOfOrders`.
