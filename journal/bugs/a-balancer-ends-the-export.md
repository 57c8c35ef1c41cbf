# Behind a balancer, the export ended at the first pruned node

**Found by** a tester, a model.

**How it showed.** 12 of 20 exports said that no node had the postings, though an archive stood behind the URL.

**Cause.** A URL was asked again after a 410 only if the call could not be held.

**Fix.** It is asked again after any 410. The feed also warns if its only idle node is behind the others' history, and proves a batch from the nearest anchored tip if an archive's gap lies before the newest.

**Cost.** None.

**Test.** `TestTheFeedIsWholeWhateverLiesBeforeTheArchive` and `TestAFeedWarnsIfItsOnlyIdleNodeIsBehind`. The gap before the newest tip has no test.
