# The exchange passed pruned deposits in silence after a change of nodes

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** It stopped, a deposit was made and pruned, and it started with another node's URL. Its book had no gap, so it never asked for those blocks or warned of them again.

**Cause.** Only a 410 for a node's own cursor made a gap. A gap was also pursued only by its own node's reader, which ended with that node's listing.

**Fix.** A new node that has pruned gets a gap from the farthest cursor in the book. The gaps of a node that is no longer listed go to the next one that answers.

**Cost.** One more read when a node is added.

**Test.** `TestAGapOutlastsAChangeOfNodes`.
