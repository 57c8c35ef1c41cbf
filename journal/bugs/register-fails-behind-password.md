# The operator's commands could not pass a proxy with a password

**Found by** a tester, a model, on real processes.

**How it showed.** `register`, `admit` and `remove` got 401 from a proxy that the nodes passed.

**Cause.** The token took the `Authorization` header, so the URL's password was left out.

**Fix.** The token goes in `Kestrel-Token` when the URL has a password.

**Cost.** None.

**Tests.** `TestTheOperatorsCommandsPassAProxyWithAPassword`.
