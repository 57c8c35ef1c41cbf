# A restored anchor led an empty node into its gap

**Found by** a tester, a model, on real processes.

**How it showed.** A node read the old copy from a waiting anchor, and then stayed at height 0 for good.

**Cause.** A waiting anchor served its log, and afterwards answered `gone` where it could have bridged.

**Fix.** A waiting anchor gives nodes no entry. A node whose next entry is lost or unreadable gets `gap` and a bridge, and skips whatever it retains.

**Cost.** Two cases still need `data/` emptied, and now say so in the node's log. The anchor can't vouch for a log that ends inside the gap, and a bridge with no such word could move a node off another history. A node with unanchored blocks can't learn which of them a reset in the gap discarded.

**Tests.** `TestANodeAtTheEdgeOfAGapIsBridgedAcross`, `TestANodeSkipsAGapWhateverItRetainsUnlessAResetMayHaveCutItsBlocks`.
