# A conversion ended blocked revoked payments

**Found by** a tester, a model.

**How it showed.** A revoked payment waited for a nonce that had expired. Its payer converted the key at that nonce, and the payment was `dropped`.

**Cause.** A conversion has the slot of the missing nonce, which nothing guarded, and blocked payments barred no other kind of payment. They were not guarded from the proposer's own lineup at all while other owed payments were ready.

**Fix.** A blocked or shelved nonce payment bars its key's orders, and blocked rows and stops bar each other. Nonce payments always pass, since one may close the gap. The guard no longer depends on what is ready.

**Cost.** Such a key converts only once the gap is closed or the payment has expired. Shelved payments take a hash for each sender too.

**Tests.** `TestNoConversionEndsABlockedPayment` failed before.

**What it broke.** [The wallets could not pay from such a key](blocked-payment-locks-wallet-out.md).
