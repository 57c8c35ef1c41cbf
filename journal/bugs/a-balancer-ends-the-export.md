# Behind a balancer, the export ended at the first pruned node

**Found by** a tester, a model.

**How it showed.** 12 of 20 exports said that no node had the postings, though an archive stood behind the URL.

**Cause.** A URL was asked again after a 410 only if the call could not be held. A third run of the script showed a second cause: two nodes that had pruned unevenly ended the search before the archive had answered once.

**Fix.** It is asked again after any 410, in TypeScript too, which had never asked twice. A URL now gets all its probes, whatever the first ones show. The feed also warns if its only idle node is behind the others' history, and proves a batch from the nearest anchored tip if an archive's gap lies before the newest.

**Cost.** None.

**Test.** `TestAURLIsAskedUntilTheNodeThatKeepsMostAnswers`, `TestTheFeedIsWholeWhateverLiesBeforeTheArchive` and `TestAFeedWarnsIfItsOnlyIdleNodeIsBehind`, and "a balancer is asked until its archive answers" in `readers.ts`. The gap before the newest tip has no test.
