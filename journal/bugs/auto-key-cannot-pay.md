# A key that started with `auto-` could not be paid

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** `auto-loan-2027-01` was refused, in TypeScript as if the book had lost it.

**Cause.** Both wallets took the prefix for the mark of a key of their own.

**Fix.** Only the whole shape of a made key is reserved, and the error names that rule.

**Cost.** None.

**Test.** `TestACallersKeyMayStartAsTheWalletsDo`, and the story "a caller's key may start as the wallet's do" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. `TestAnOrderHasOneOutcome` has its story.
