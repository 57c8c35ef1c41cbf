# An old cancel delayed committed payments

**Found by** a tester, a model, on real processes, in the first version of [the fix for cancels by nonce](cancel-by-nonce-binds-only-its-book.md).

**How it showed.** Each took 30 s while proofs were held.

**Cause.** The call waited for final voids, whatever its caller wanted.

**Fix.** Only a call that waits for finality sends them.

**Cost.** A wallet that never waits for finality binds none.

**Test.** `TestACancelByNonceIsPutOnTheLedgerAtTheConversion`.
