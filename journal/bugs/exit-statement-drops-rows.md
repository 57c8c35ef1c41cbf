# An exit's statement left out pruned withdrawals and claims

**Found by** a tester, a model, on real processes.

**How it showed.** After 1,200 was withdrawn, claimed and pruned, the exit's statement from the chain's start lacked both rows, and did not fail.

**Cause.** A list that rewinds to no balance and no nonce was taken for whole. A claim empties an exit without raising its nonce.

**Fix.** That short cut is not taken for an exit that exists, or for a deposit's source.

**Cost.** Those statements need the whole period from the nodes.

**Test.** `TestWhatNodesLeaveOutOfTheirLists`.
