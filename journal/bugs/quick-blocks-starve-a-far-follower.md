# Quick blocks starved a distant follower

**Found by** a tester, a model.

**How it showed.** With 10 ms blocks and round trips of 200 ms, a follower's ledger was at height 2 of 4,490.

**Cause.** Headers are fetched from the head's tip down. The head had always moved before they came, so each answer was dropped.

**Fix.** Once a later block has outrun the headers, the node keeps its aim until it holds that batch. Keeping it whenever the node was behind would have put off new headers in an ordinary catch-up, and a test said so.

**Cost.** None measured.

**Tests.** `TestAFarTipIsKeptWhileBlocksOutrunItsHeaders` failed before.

**A bug in the fix.** Seed 18 of the sweep with money then showed a busy loop. A node that had yet to read a change of rules took its kept aim for an uncommitted tip, and marked it invalid again and again. What dooms the aim is now reported of the head, as before. The same test covers that.

**A second cause.** The follower then kept within about 40 blocks, but on a busy machine it still never became ready, in four runs of four. Its ledger and pool followed only the head's batch, which it never held. They now follow the newest published batch meanwhile. `TestAFarFollowerServesThoughBlocksOutrunIt` failed before.

That reshuffled `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt`, which then failed. It looked at one instant, and a wallet had closed a gap just before. Samples every 2 s from ten seeds showed such moments with and without the change, and every such payment was included afterwards. A payment whose gap closed in the last 5 s now gets a block's promised time.
