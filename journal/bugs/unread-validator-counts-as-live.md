# A validator that could not read a registration counted as live

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fixes for leavers and for who is live.

**How it showed.** With the relay off, one of four lost its link to the anchor, and went on voting. Another was removed. The first could not take that block, and the chain stopped.

**Cause.** A quorum of the present set had to have read a registration, but not one of the set that it brings.

**Fix.** A proposer counts, for each cursor, only those who say that they have read that far. Voters don't refuse a block for that, since in a flood their view of the readers trails the proposer's. So a faulty proposer can still include it.

**Cost.** A registration may wait for the slowest reader that the coming set needs.

**Test.** `TestARegistrationWaitsForValidatorsThatAreLinkedButCannotVote`.
