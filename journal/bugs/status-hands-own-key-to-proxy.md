# `status --home` hands the home's own key to `HTTP_PROXY`

**Found by** a model that tested the real programs.

**How it showed.** With `api.listen` on a private address, the proxy got an operator's key that can't be revoked.

**Cause.** Only loopback was spared the proxy.

**Fix.** The one HTTP client sends no plain call with a secret through a proxy.

**Cost.** A token or key that must pass a forward proxy needs https.

**Test.** `TestASecretGoesInClearOnlyStraightToAPrivateAddress`.
