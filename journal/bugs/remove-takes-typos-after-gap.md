# After a gap, `remove` took any mistyped key

**Found by** a tester, a model, on real processes.

**How it showed.** 20 slips of 20 were reported as removed, and the real key kept its stake.

**Cause.** The guard took a nonce above 0 for a sign of past stake, and a gap raises every unknown key's nonce.

**Fix.** `/v1/keys/{key}` says whether the key is `known`.

**Cost.** A key that has no stake, and registered only inside a gap, needs `--unstaked`.

**Tests.** `TestANodeAtTheEdgeOfAGapIsBridgedAcross`, `TestTheOperatorsCommandsPassAProxyWithAPassword`.
