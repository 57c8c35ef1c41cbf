# The converting command bound no cancel

**Found by** a tester, a model, on real processes, in the first version of [the fix for cancels by nonce](cancel-by-nonce-binds-only-its-book.md).

**How it showed.** Another device paid a cancelled order after it.

**Cause.** The wallet went by the account from before the conversion. Its test paid twice, which hid that.

**Fix.** It keeps the converted account.

**Cost.** None.

**Test.** `TestACancelByNonceIsPutOnTheLedgerAtTheConversion`.
