# A restored anchor led an empty node into its gap

**Found by** a tester, a model, on real processes.

**How it showed.** A node read the old copy from a waiting anchor, and then stayed at height 0 for good.

**Cause.** A waiting anchor served its log, and afterwards answered `gone` where it could have bridged.

**Fix.** A waiting anchor gives nodes no entry. A node whose next entry is lost or unreadable gets `gap` and a bridge, and skips whatever it retains.

**Cost.** Two cases still need `data/` emptied, and now say so in the node's log. The anchor can't vouch for a log that ends inside the gap, and a bridge with no such word could move a node off another history. A node with unanchored blocks can't learn which of them a reset in the gap discarded.

**Later.** Both were mended. A node inside the gap [checks the summary's lineage](second-history-passes-for-the-first.md). And a summary lists the checkpoint of each reset, so a node that crosses a gap discards its blocks above that. It costs a header for each reset. Resets under earlier releases are not listed, since their summaries must keep their bytes.

**Tests.** `TestANodeAtTheEdgeOfAGapIsBridgedAcross`, `TestANodeSkipsAGapWhateverItRetainsUnlessAResetMayHaveCutItsBlocks`, `TestASummarySaysWhereEachResetCutTheChain`, `TestANodeWithDiscardedBlocksCrossesAGapThatHoldsTheReset`.
