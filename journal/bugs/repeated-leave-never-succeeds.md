# A repeated leave never succeeds

**Found by** a tester, a model, on real processes.

**How it shows.** `register --stake 0` said to repeat it. Once the leave was anchored, each repeat failed, since the key had no stake.

**Cause.** [Our own fix](restore-brings-removed-key-back.md) knew an earlier registration only while that was pending.

**Fix.** A leave succeeds at once if the key has had stake, and its leave is anchored.

**Cost.** None. A repeat of any other anchored stake still posts that stake again.

**Test.** `TestALeaveThatIsAnchoredMayBeRepeated`.
