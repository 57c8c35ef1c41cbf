# The TypeScript client sends an API key over `http://` to any address

**Found by** a model that mended the same in Go.

**How it showed.** A node's URL with a key, and with `http://` or no scheme, was called with that key wherever it led.

**Cause.** The guard lay in Go's transport alone.

**Fix.** Before each such call, the host must be a private address, or under Node a name that has only such addresses.

**Cost.** One more look-up for each call by name. In a browser, a name other than `localhost` needs `https://`. `fetch` looks the name up again, so a resolver that changes its answer between the two still wins, and a proxy that the program has set still sees the call.

**Test.** `TestAnAPIKeyGoesInClearOnlyToAPrivateAddress`, with stand-ins for `fetch` and the resolver.
