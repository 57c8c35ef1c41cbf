# With a signer of another chain, no vote counted, and every node said that all was well

**Found by** a tester, a model.

**How it showed.** A signer was replaced with a rehearsal's genesis file. It signed every vote for that chain, nobody was suspended, and the next loss halted the chain.

**Cause.** No call to a signer named the chain, and only votes take the signer's own chain ID.

**Fix.** An application for the lease names the node's chain, and a signer refuses another. The node then warns `signer_down` with those words, and the anchor suspends its silent key. A peer's list of who votes still goes by votes that it has not verified.

**Cost.** None. A node of the release before names no chain, and is let in as it was.

**Test.** `TestASignerRefusesANodeOfAnotherChain`.
