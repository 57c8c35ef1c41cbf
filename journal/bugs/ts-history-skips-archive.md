# TypeScript's `history` left out pruned payments, though an archive was listed

**Found by** a tester, a model, on real processes.

**How it showed.** With the archive last in the list, the pages lacked a pruned payment.

**Cause.** It took the first node that answered.

**Fix.** As in Go, a page that reaches the oldest payments comes from the node that keeps most.

**Cost.** Such a page asks every node, unless one has all blocks.

**Test.** `TestWhichNodesAreBelieved`.
