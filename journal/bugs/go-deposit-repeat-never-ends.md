# A repeat of a pruned deposit never ended

**Found by** a tester, a model, on real processes.

**How it showed.** `Client.Deposit` ran until its deadline, and its error called for another repeat.

**Cause.** It waited for a proof, even though every node said `gone`.

**Fix.** It then succeeds on the anchor's confirmation, with no status in the outcome.

**Cost.** None.

**Test.** `TestNoNodeHoldsUpAClaimOrARepeatedDeposit`.
