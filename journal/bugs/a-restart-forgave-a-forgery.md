# A restart forgave a forgery

**Found by** a tester, a model, before any release had it.

**How it showed.** Three of four validators anchored a forged payment. The fourth found it and stopped, but once restarted it called the payment final, voted, and said that all was well.

**Cause.** [A validator that is behind](../after-a-rush.md) puts off the signatures of final batches. That debt, and the verdict, lived only in memory.

**Fix.** Before it hastens, the node syncs one number: the first batch that may be unchecked. A start owes every stored batch from there on. The number follows the checks in strides of 256 batches, and is lifted when the haste is past. A list of the batches would have needed a sync for each. A forgery goes into a file that stops every later start. Pruning waits for the checks unless the disk is short, and makes them run without spare time.

**Cost.** Haste begins one sync later. A start can check batches again that had passed. A validator that is still behind when an unchecked batch is due to be pruned spends one job at a time on the checks.

**Test.** `TestAStartTakesUpTheChecksThatWereOwed`, `TestAFoundForgeryStopsEveryLaterStart`, `TestTheMarkCostsFewSyncsAndIsLiftedOnceAllIsChecked` and `TestPruningWaitsForChecksAndMakesThemOverdue`. What is left is `TestOpenAHastenedForgeryIsExecutedBeforeItIsFound`.
