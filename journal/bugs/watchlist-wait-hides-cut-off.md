# At a cut-off node, a watchlist's wait got an empty page at once

**Found by** a tester, a model, on real processes.

**How it showed.** The wait got 200 after 1 ms, so a client would spin, and never move to another node.

**Cause.** Watchlists had a loop of their own for waiting, which took being cut off for a reason to answer.

**Fix.** All three kinds of wait go through `pursue`, which answers 503.

**Cost.** None.

**Test.** `TestAWatchlistsWaitEndsAtANodeThatIsCutOff`.
