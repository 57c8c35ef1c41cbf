# A transaction that the replay had left out barred its payer's orders

**Found by** a seed of `TestReplaysUnderRandomFaults`, once its holders came and went.

**How it showed.** The arrears were settled, and yet a payer's new orders stayed `pending` as `revoked_first` at every validator.

**Cause.** The validators had restarted, and nobody served the header of the arrears' tip any more. They knew the orphans only by a lower certificate, and so could not tell that those were the settled ones. They kept guarding a transaction that had been left out.

**Fix.** A node reserves nothing for an orphan whose number the arrears have settled, unless headers show that it is on another branch.

**Cost.** Until such headers come, a branch that only a hostile old set makes has no guard.

**Test.** `TestAnOrphanThatTheArrearsSeemToHaveSettledReservesNothing`.
