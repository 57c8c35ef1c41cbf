# A voter went by the notes of orphans that it had read again

**Found by** a model, in seed 129 of new random stories. It was not run on real processes.

**How it showed.** A node refused the very batch of owed payments that it would have proposed.

**Cause.** When the last shelved orphan was read again, the pool lined its payments up, and only then dropped the shelf's notes. Until the next block, its voter withheld payments for money that those notes promised. A proposer lines up afresh, and so selected them.

**Fix.** The pool lines up again when notes are dropped.

**Cost.** One more pass over the owed payments for each reading of the shelf.

**Test.** `TestAGapBehindAFailureStallsNoRevokedPayment` failed before.
