# A chain launched by the guide takes its operator's token in clear

**Found by** a model that tested the real programs.

**How it showed.** With members at public addresses, the first `admit` sent the token readable.

**Cause.** The launch published the members' own `http://` URLs, and the client sent a token by any scheme to any host.

**Fix.** The one HTTP client refuses to send any secret in clear unless the address that it reached is private. `launch apply --anchor` takes a certificate, and then publishes https URLs, and the guide does so.

**Cost.** A chain at public `http://` addresses needs TLS, or `KESTREL_PRIVATE_NETWORKS`.

**Test.** `TestASecretGoesInClearOnlyStraightToAPrivateAddress` and `TestALaunchWithACertificateServesTLSAtEveryMember`.
