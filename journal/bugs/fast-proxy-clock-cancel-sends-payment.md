# Behind a proxy with a fast clock, a Go cancel sent its payment

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** With the `Date` header 45 s fast, a payment that no node had was posted by its own cancel, and paid.

**Cause.** A payment that had expired by that header was posted to fetch its proof.

**Fix.** A survey posts nothing. The account's anchored proof carries the ledger's time, and shows the expiry. A cancelled payment is posted only once an anchored proof has shown its nonce used.

**Cost.** No expiry is learned while nothing is anchored, so a stopped payroll blocks other orders until then.

**Test.** `TestWhatWasStoppedDoesNotPay`.

**Since the rewrite for orders,** its tests are gone. `TestAnOrderThatIsLeftUnsettled` has its story.
