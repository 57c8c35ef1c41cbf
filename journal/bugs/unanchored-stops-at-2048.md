# `/unanchored` left out reverted payments in silence

**Found by** a tester, a model that had not written the code, from reading. A test then showed it.

**How it showed.** Of 2,495 payments that could still pay, it listed 2,053. A second device could then have paid one of the others again.

**Cause.** The new call read only the newest 2,048 places, and dropped the flag that said so, as [the lookup of a nonce](nonce-404-for-reverted-payment.md) had.

**Fix.** Both now use one search by nonce, and the call pages through reverted payments as it does through the others.

**Cost.** More pages after a large reset.

**Test.** `TestEveryRevertedPaymentIsListedAsUnanchored`.
