# Once a chain had closed, an archive that restarted never served its history again

**Found by** a tester, a model.

**How it showed.** After a closing, a statement failed for want of nodes that were up to date. An archive that restarted answered `not_ready` for good, and an export waited without end.

**Cause.** A node became ready only on a quorum's word, and nobody signs after a closing.

**Fix.** A node is ready, and not cut off, if the anchor has shown it the closing since it started, and that block is final in its ledger. The simulator no longer demands of such a follower the commits that the closing made void.

**Cost.** Such a node still shows `committed` for a payment that the closing made void, as one that never restarted did.

**Test.** `TestANodeWithAClosedChainsLastBlockIsCurrent`.
