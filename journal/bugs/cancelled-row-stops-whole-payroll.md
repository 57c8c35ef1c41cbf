# One cancelled row stopped its whole payroll

**Found by** a tester, a model, on real processes, in the first version of [the fix for cancels by nonce](cancel-by-nonce-binds-only-its-book.md).

**How it showed.** A row that was added later was called cancelled.

**Cause.** The wallet sent a stop if all unpaid rows were cancelled, even if that was one.

**Fix.** It voids up to 100 rows one by one.

**Cost.** A fee for each. Past 100, the stop still covers later rows.

**Test.** `TestACancelByNonceIsPutOnTheLedgerAtTheConversion`.
