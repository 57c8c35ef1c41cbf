# An anchor with a revoked token raised no alert

**Found by** a tester, a model that had not written the code, as a lead.

**How it showed.** After a restore with an old token, nobody could register or remove a key, and only `/v1/status` said why.

**Cause.** That state had no metric.

**Fix.** `kestrel_anchor_token_revoked`, and a critical alert on it.

**Cost.** None.

**Test.** `revoked_test.go` in the anchor's server, and `deploy/alerts_test.yml`.
