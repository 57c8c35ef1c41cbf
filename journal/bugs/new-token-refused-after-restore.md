# A token that was written with a restore from before the upgrade is refused

**Found by** a tester, a model, on real processes.

**How it showed.** On an upgraded chain, the operator puts back a backup from before the upgrade, and writes a new token before the first start. The anchor signs, and accepts no token until another is written.

**Cause.** It is the price of [keeping a revoked token revoked](restore-revives-leaked-token.md). Earlier releases recorded no token. So a folder of theirs with an unknown token looks the same whether that is new, or leaked and replaced before the upgrade.

**Fix.** A token can say that it is new. One that begins with `kestrel-operator-` is from no earlier release, so the log has its mark if it was ever used, and the anchor takes it at once. The runbook's command writes such a token, and the refusal names it.

**What lost.** The file's date would tell them apart, until a tool that deploys secrets puts the old one back with today's date. That would revive a leaked token and revoke the true one.

**Cost.** A new token of any other form is still refused there, until another is written. Nothing can tell it from a leaked one.

**Tests.** `TestAYoungTokenIsTakenWithABackupFromBeforeTheMarksUntilItIsReplaced`, `TestATokenThatWasReplacedBeforeTheLogKeptTokensStaysRevoked`.
