# A holder's restart freed a payment that had failed

**Found by** a tester, a model, on real processes.

**How it showed.** The holder was down for 6 s in mid-read. A nonce that had failed took a deposit, and the unread payment that had spent it was dropped.

**Cause.** All orphans counted as read once none was on offer.

**Fix.** Unread orphans get a hole's 16 s from the last that came.

**Cost.** If they never come, such a payment waits those 16 s, and so does the reason `revoked_gap`.

**Test.** `TestOrphansWhoseHolderHasGoneGetAHolesWaitBeforeAllCountAsFed` failed before.
