# A blocked revoked payment kept the wallets from paying from its key

**Found by** a tester, a model. [Our own fix](conversion-ends-blocked-payments.md) had caused it.

**How it showed.** A reset revoked nonces 1 and 2, and nonce 1 expired. `wallet pay` posted a conversion that no node would include, and timed out with a wrong reason. That lasted until nonce 2 had expired too.

**Cause.** Nodes kept the conversion out and did not say why. Only a nonce payment could close the gap, and the wallets signed none.

**Fix.** The conversion's receipt says `revoked_gap` once all orphans are read and none holds its nonce, and otherwise `revoked_first`. Both wallets void the nonce if their witnesses agree on the first. We did not have them void it whenever a conversion is slow, or on one node's word: that could release a payment which its payer had left behind a gap on purpose.

Reading for the same mistake showed another. A blocked *conversion* did not keep out a new one at an earlier nonce, which would have ended the revoked orders behind it. It does now.

**Cost.** One fee for each missing nonce.

**What it missed.** [Nonce 0](first-nonce-gap-locks-wallet-out.md) and [long gaps](long-gap-locks-wallet-out.md).

**Tests.** `TestAWalletClosesTheGapBeforeARevokedPayment`, its twin in the TypeScript model, `TestAConversionSaysWhatItsKeysRevokedPaymentsWaitFor` and `TestNoConversionEndsTheOrdersBehindABlockedOne`.
