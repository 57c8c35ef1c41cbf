# A node that came back with the quorum offered cancelled payments

**Found by** a tester, a model, on real processes, after [the fix for restarted quorums](restarted-quorum-outruns-a-cancel.md). It also drafted this one.

**How it showed.** One validator of seven took payments as it was cut off, and others took 700 voids. It came back as three paused ones did, and up to 284 paid, in 6 of 24 tries.

**Causes.** Every owner was waiting for notices too. If the node's own wait ended first, it found no owner, and offered the payments to proposers that had no void. It also still held what it had offered to itself during the cut.

**Fix.** During a large cancel, a node that has come back tries only the owners for 10 s, which is its longest wait and theirs. A proposer then takes no offer that is over 2 s old.

**Cost.** In that case, a payment with no owner in reach waits those 10 s.

**Not traced.** Before this fix, in one soak with batches of 64 and 198 faults, one payment paid 4 s after two validators had taken its void. A proposer's old offer would explain it, if enough voids were waiting. The logs don't say.

**Tests.** `TestANodeThatReturnsWithTheQuorumOffersNothingPastTheOwners` and `TestAProposerTakesNoOldOfferInALargeCancel`.
