# Anyone can read a public server's metrics, overview and evidence

**Found by** a model that read the manual.

**How it showed.** With the default settings those calls, which show what validators are down, needed no key from any address.

**Cause.** `needs_key` was `none` unless it was set.

**Fix.** If it is not set, a caller at a public address needs an operator's key for them.

**Cost.** A scraper at a public address needs a key, or `needs_key = "none"`. Behind a proxy that is not in `trusted_proxies`, every caller has the proxy's address.

**Test.** `TestByDefaultAPublicAddressNeedsAKeyForTheOperatorsCalls`.
