# A conversion ended blocked revoked payments

**Found by** a tester, a model.

**How it showed.** A revoked payment waited for a nonce that had expired. Its payer converted the key at that nonce, and the payment was `dropped`.

**Cause.** A conversion has the slot of the missing nonce, which nothing guarded, and blocked payments barred no other kind of payment. They were not guarded from the proposer's own lineup at all while other owed payments were ready.

**Fix.** A blocked or shelved nonce payment bars its key's orders, and blocked rows and stops bar each other. Nonce payments always pass, since one may close the gap. The guard no longer depends on what is ready.

**Cost.** Such a key converts only once the gap is closed or the payment has expired. Shelved payments take a hash for each sender too.

**Tests.** `TestNoConversionEndsABlockedPayment` failed before.

**Still open.** A tester, a model, showed that the wallet neither closes such a gap nor names it, and only times out. The fix stays, since the payment was lost outright before. We did not have the wallet void its next nonce whenever a conversion is slow: that could release a payment which its payer had left behind a gap on purpose. A node must first say that a revoked payment is what waits.
