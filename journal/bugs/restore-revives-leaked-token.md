# A restore brought a leaked operator's token back

**Found by** a tester, a model, that followed the manual's restore.

**How it showed.** The operator replaced a leaked token, lost the disk, and put an earlier backup back. The leaked token worked again, and so did every joiner's token made with it. With it a founder was removed for good.

**Cause.** A revocation lived only in the file `token`. Validators hand back only the log.

**Fix.** A `token` entry marks each operator's token when the anchor first signs with it, and summaries list the marks. Only the last is good. An anchor whose file holds an earlier one signs on, accepts no token, and says what to do. The mark is a hash of the anchor's signature, so the public log is no help in guessing a token. Faults may be set during the roll call, so they are cleared if the token proves revoked.

An upgraded chain may have had tokens that its log never saw, so its first mark is zeros. There an unknown token is new only if it differs from the one with which `data/` was first opened (`data/first-token`). Otherwise a backup from before the upgrade would bring its token back as the newest, and revoke the true one.

A registration that was refused during the roll call stayed in the queue, and the next caller saved it. It is now refused before it is queued.

**What lost.** The log could hold each token's hash under the anchor's key, so that a restored anchor accepts the newest token with no help. But an operator who wrote a token that the anchor then ignored would believe the last one revoked.

**Cost.** A new kind of entry for every program that checks the log, hence format 4 and `kestrel/4`. On an upgraded chain, a new token that is written while `data/` is missing or from before the upgrade is refused, and the next is taken.

**Tests.** `TestARevokedTokenStaysRevokedThroughARestore`, `TestATokenThatWasReplacedBeforeTheLogKeptTokensStaysRevoked`, `TestASummaryKeepsTheRevokedTokens`.
