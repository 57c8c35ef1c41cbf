# TypeScript's wallet closed no gap

**Found by** a tester, a model, who compared the two libraries.

**How it showed.** A key's first order waits for its revoked nonce payments. If those waited for a nonce that nothing held, Go's wallet voided it, and TypeScript's waited until they expired.

**Cause.** The library signed only transactions, and did not read a receipt's `gap`.

**Fix.** It notes what each node says as it goes round them. Once enough name a gap, it voids the fewest nonces that any of them named, if it has the account's own key. The revoked payments then pay, and the call says that the key must migrate.

**Cost.** A fee for each void, as in Go.

**Test.** `TestAWalletClosesTheGapBeforeARevokedPayment` in a browser, where one node's word voids nothing.
