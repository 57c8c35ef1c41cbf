# A hostile lender could fill a joiner's memory

**Found by** a model, by reading, in the [review of the loan](../review-of-the-loan.md).

**How it showed.** In a unit test, a lender offered a state of a billion accounts for a chain of 50. The joiner kept every piece, and asked for the rest of 48 GiB.

**Cause.** No anchored block stands behind a loan, so an empty node knew no bound on its size.

**Fix.** A loan may have 8.4 million accounts, plus twice as many as the lender proves to be anchored. The proof is an ordinary account proof, and goes with the first piece of a state that needs it. A joiner that refuses a loan replays the orphans.

The number of orphans would be no bound, since a hostile set can claim any.

**Cost.** A joiner replays if the discarded blocks have more than doubled a large ledger. Liars can still have it fetch 400 MB more than twice the anchored state.

**Test.** `TestAHugeLoanIsRefusedAtItsFirstPiece`, `TestALargeLoanIsTakenWithProofFromAnAnchoredBlock`.
