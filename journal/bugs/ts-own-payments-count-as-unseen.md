# A TypeScript wallet's own payments used up its comparisons

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** After one payment from elsewhere and 1,050 of its own, it held an unlike order.

**Cause.** It kept only the last 1,000 of its own nonces, and counted its limit in nonces.

**Fix.** Known nonces are kept as ranges, and the limit counts only payments from elsewhere.

**Cost.** None.

**Test.** The story "nor its own payments, however many follow another device's" in `TestTheBookOfOrders`.
