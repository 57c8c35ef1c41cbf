# A watchlist's wait of 30 s ended with a closed connection

**Found by** a tester, a model, on real processes.

**How it showed.** The manual's own example got no answer on a quiet address.

**Cause.** Watchlists had a loop of their own for waiting, which did not move the deadline for writing.

**Fix.** All three kinds of wait go through `pursue`.

**Cost.** None.

**Test.** `TestAWatchlistsWaitHasTimeToBeAnswered`.
