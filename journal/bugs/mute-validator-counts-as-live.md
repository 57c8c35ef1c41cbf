# A validator that was linked but could not vote counted as live

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One of four had restarted with no way to the anchor. Another was removed, the next block included that, and the chain stopped 19 minutes before the deadline.

**Cause.** Any member of the present set counted as live if it was heard at all.

**Fix.** Its status must also say that it votes, on this fork. It may still trail in height.

**Cost.** A registration that needs a restarted validator waits the block or two that it sits out.

**Test.** `TestARegistrationWaitsForValidatorsThatAreLinkedButCannotVote`.
