# A restored member took a revoked API key

**Found by** the author of [the revocations](../revoked-api-keys.md), a model.

**How it showed.** A member came back from an old backup on a new machine, and reached no other. It served a key whose revocation the group had logged. It also noted on its machine that it had heard them all.

**Cause.** A node waits for the newest log before it takes a key, but a member did not, since nodes may need their keys to bring it that log.

**Fix.** A member waits too, until it votes in a group that signs. Meanwhile a key passes only for `/v1/status`, for a signed poll or hand-back, and for the list of members. In a roll call none of those reads the log. A member that only has to catch up lets none pass.

**Cost.** After a reboot, a scraper that has a key gets 503 from a member until then, as it does from a node. A restart costs nothing.

**What is left.** A revoked key still reads a waiting member's status, and a poll that is open as the roll call ends gets one page. Only the roll call can tell that key from a validator's.

**Tests.** `TestARestoredMemberAcceptsNoRevokedAPIKeyBeforeItCatchesUp` and `TestValidatorsThatNeedAPIKeysBringARestoredAnchorItsRevocations`.
