# The exchange passed pruned deposits in silence after a change of nodes

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** It stopped, a deposit was made and pruned, and it started with another node's URL. Its book had no gap, so it never asked for those blocks or warned of them again.

**Cause.** Only a 410 for a node's own cursor made a gap. A gap was also pursued only by its own node's reader, which ended with that node's listing.

**Fix.** A new node that has pruned gets a gap from the farthest cursor in the book. The gaps of a node that is no longer listed go to the next one that answers.

**Cost.** One more read when a node is added.

**Test.** `TestAGapOutlastsAChangeOfNodes`.

**A liar can close a gap,** as a tester saw from reading. It need only say that it keeps those blocks and that they hold no deposit. That costs no deposit which an honest listed node still has, since each is read from its own cursor. To demand two nodes would leave a gap open for good beside one honest archive, so the manual says whose word it is. `TestOpenALiarClosesTheExchangesGap` gives the book such a page.
