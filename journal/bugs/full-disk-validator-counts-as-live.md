# A validator with a full disk counted as live

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fixes for leavers and for who is live.

**How it showed.** One of four had stopped storing batches. Another was removed, and only idle blocks committed from then on.

**Cause.** A member of the present set counted if it was free to sign, however far its ledger trailed.

**Fix.** It must be within eight batches of what a quorum holds.

**Cost.** None.

**Test.** `TestARegistrationWaitsForValidatorsThatAreLinkedButCannotVote`.
