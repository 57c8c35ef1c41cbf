# A long gap still locked the wallets out

**Found by** a tester, a model.

**How it showed.** A revoked payment waited behind 100 expired nonces. `wallet pay` voided 22 of them in 90 s, and gave up.

**Cause.** [Our fix](blocked-payment-locks-wallet-out.md) closed one nonce for each wait for finality, since nodes did not say where the gap ended.

**Fix.** The receipt has `gap`. A wallet takes the least that its witnesses give, and voids that many at once: up to 1,000 in Go, and 100 in TypeScript.

**Cost.** None.

**Tests.** `TestAWalletClosesTheGapBeforeARevokedPayment` has a gap of 100, and its TypeScript twin one of 40.
