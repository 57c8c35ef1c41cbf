# After an outage of the anchor of over 70 minutes, the fallback never ran

**Found by** reading, and then shown on real processes by a tester. Both were models.

**How it showed.** A payment was committed at the end of the outage, and its holder missed the carry. It stayed `reverted`, and a rival took its nonce. The tester made the outage by dating the anchor's log back.

**Cause.** A fork's age counted from the registration's published deadline, and not from when the anchor ended that epoch. The same date cut the time that a carry's batches could buy back.

**Fix.** Both count from the entry that opened the fork.

**Cost.** None.

**Test.** `TestAForkDatesFromItsOpeningAndNotFromTheDeadline`.
