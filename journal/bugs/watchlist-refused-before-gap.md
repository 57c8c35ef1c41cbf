# An archive refused a watchlist the blocks from before its gap

**Found by** a tester, a model, on real processes.

**How it showed.** A cursor from before the gap got 410, though the account's page answered it.

**Cause.** A watchlist's read knew only the span that leads into recent history.

**Fix.** It chooses the span by the cursor, as an account's page does.

**Cost.** None.

**Test.** `TestAnArchiveGivesAWatchlistWhatItHoldsFromBeforeAGap`.
