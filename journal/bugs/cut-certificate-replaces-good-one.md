# A cut or expired certificate is loaded over a good one

**Found by** a model that tested the real programs.

**How it showed.** A chain that ended within its second certificate was served with no intermediate. An expired one was served too, and an emptied `api-keys.toml` revoked every key.

**Cause.** Package `tls` passes over a block that never ends, and checks no dates.

**Fix.** A reload refuses all three, and tries again each second, so a certificate that is not valid yet comes in when it is.

**Cost.** A chain that is cut exactly between two certificates can't be told from a whole one. A start still takes any pair that parses.

**Test.** `TestABadFileNeverReplacesAGoodOne`.
