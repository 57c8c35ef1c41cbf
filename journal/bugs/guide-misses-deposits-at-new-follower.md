# The guide's recipe missed deposits in silence at a new follower

**Found by** a tester, a model, on real processes.

**How it showed.** At a follower that began at a snapshot, the guide's commands listed nothing, ended well, and kept a cursor past three deposits.

**Cause.** They began with no cursor, which means wherever the node's history begins. No cursor meant the chain's start.

**Fix.** `cursor=start` does, and the guide begins with it, so such a node answers 410. `Subscribe` with an empty cursor fails in the same way.

**Cost.** Nodes of the release before answer 400 to it.

**Test.** `TestAListFromTheChainsStartIsWholeOrRefused` and `TestWhatNodesLeaveOutOfTheirLists`.

**What would not do.** A 410 for every page with no cursor would stop the released wallet and exchange, which ask in that way for all that a node has, and read `from_height`.
