# Just after a restart, `register` took the quorum away

**Found by** a tester, a model, on the real programs.

**How it showed.** A leave that had been refused passed a second after its node restarted, and payments stopped for 27 s.

**Cause.** The check passes any change to a set that has no quorum to lose. A node with no links yet saw none.

**Fix.** A node's word that there is no quorum no longer counts. The command asks the anchor, and without a token waits 5 s for the node's links. So leaving a halted chain with no token now needs `--fragile`.

**Test.** `TestANodeThatHasYetToLinkLetsNoQuorumGo`.
