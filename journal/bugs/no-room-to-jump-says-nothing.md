# A node with no room for its peers' snapshot stayed behind, and nothing named the disk

**Found by** a tester, a model that had not written the code, on real processes. It was a hole in the fix of [grown-snapshot-crash-loop](grown-snapshot-crash-loop.md).

**Cause.** Only the decision to fetch knew the size on offer. The thresholds of room still measured the node's own, smaller ledger.

**Fix.** They all use the larger, so the node warns `disk_low` and deletes its oldest history.

**Test.** `TestANodeShedsForTheSnapshotOnOffer`.
