# A token that was written with a restore from before the upgrade is refused

**Found by** a tester, a model, on real processes.

**How it shows.** On an upgraded chain, the operator puts back a backup from before the upgrade, and writes a new token before the first start. The anchor signs, and accepts no token until another is written.

**Cause.** It is the price of [keeping a revoked token revoked](restore-revives-leaked-token.md). Earlier releases recorded no token. So a folder of theirs with an unknown token looks the same whether that is new, or leaked and replaced before the upgrade.

**Not changed.** The file's date would tell them apart, until a tool that deploys secrets puts the old one back with today's date. That would revive a leaked token and revoke the true one, to save one restart. The message and the manual now name the case and its remedy.

**Test.** `TestATokenThatWasReplacedBeforeTheLogKeptTokensStaysRevoked` holds the refusal, and that the next token is taken.
