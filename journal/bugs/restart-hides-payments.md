# After a restart, a follower left 92 of 194 final payments out of its pages

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** `wallet history --csv` exited 0 without them.

**Cause.** The same as in [pages-lose-payments-after-restart](pages-lose-payments-after-restart.md), found by a second tester.

**Fix.** See there.

**Cost.** As there.

**Test.** `TestHistoryIsWholeWhereverAStartFindsItsOldestBlock`, which draws pruning, skips and restarts, and `TestAnOrphanThatWasIndexedBeforeItsParentIsIndexedAgain`.
