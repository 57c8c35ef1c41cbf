# `kestrel load` and `kestrel check` send an API key in clear

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** `status` refused a public `http://` URL with a key, and these two used it.

**Cause.** They have transports of their own.

**Fix.** Those go through the same guard.

**Cost.** None.

**Test.** `TestTheLoadSendsNoKeyInClearToAPublicAddress`.
