# An archive with an empty `data/` never started, or never fetched its past

**Found by** a tester, a model that had not written the code, on real processes. Both came from [an earlier fix](new-archive-never-grows.md).

**How it showed.** On a chain with a summary, and with default settings, it stayed at height 0 and polled the anchor 700 times a second. With a small `retain` it started, and never fetched 3,865 blocks that its validator kept (`emptied-archive-skips-peers`).

**Cause.** An archive takes a block only with the anchor's entry, and had those only from its node's log. So a new one guessed from its own `retain` whether to decline the summary. When it declined, nobody sent it anything else. When it did not, no entry vouched for older blocks.

**Fix.** The guess is gone, and every empty node starts at the summary. To fill a gap from before its log, an archive asks the anchor for the entries of the stretch that a peer keeps.

**Cost.** One light call to the anchor for each peer and try, and a page of entries for each stretch.

**Test.** `TestAnEmptyArchiveFillsFromPeersWhatLiesBeforeTheSummary`.
