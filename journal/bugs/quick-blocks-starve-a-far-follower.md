# Quick blocks starved a distant follower

**Found by** a tester, a model.

**How it showed.** With 10 ms blocks and round trips of 200 ms, a follower's ledger was at height 2 of 4,490.

**Cause.** Headers are fetched from the head's tip down. The head had always moved before they came, so each answer was dropped.

**Fix.** Once a later block has outrun the headers, the node keeps its aim until it holds that batch. Keeping it whenever the node was behind would have put off new headers in an ordinary catch-up, and a test said so.

**Cost.** None measured.

**Tests.** `TestAFarTipIsKeptWhileBlocksOutrunItsHeaders` failed before.

**A bug in the fix.** Seed 18 of the sweep with money then showed a busy loop. A node that had yet to read a change of rules took its kept aim for an uncommitted tip, and marked it invalid again and again. What dooms the aim is now reported of the head, as before. The same test covers that.

**Still open.** The follower now keeps within about 40 blocks, but that is not always enough. On a busy machine two runs still failed, and two of four later ones took 30 s to pass. The cause was not traced.
