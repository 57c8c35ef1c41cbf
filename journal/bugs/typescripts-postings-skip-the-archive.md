# TypeScript's postings left out what the first node had pruned

**Found by** a tester, a model.

**How it showed.** With two pruned nodes listed before an archive, `client.postings` gave one fee of four, and said that there was no more.

**Cause.** It took the first node that answered, dropped `from_height`, and did not check that the node was current.

**Fix.** `history` and `postings` choose their node by one function, `deepestPage`. The page has `fromHeight`, and every cursor may be `start`.

**Cost.** A first page asks each node until one has the first block.

**Test.** `TestWhichNodesAreBelieved`.
