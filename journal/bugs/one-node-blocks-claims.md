# One bad node made every claim fail

**Found by** a tester, a model, on real processes.

**How it showed.** The first node padded its proof of the exit. The anchor refused it as too large, and Go asked no other node.

**Cause.** The client passed the proof on unchecked, and blamed the node only for `bad_proof`.

**Fix.** It checks the proof first, and blames the node for any refusal of its bytes.

**Cost.** None.

**Test.** `TestNoNodeHoldsUpAClaimOrARepeatedDeposit`.
