# The page foresaw no reset before a rescue, and saw no quorum after it

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** With half of the stake dead, the nearest deadline was "None" until the rescue came. When suspended validators returned, the page said "No quorum in sight" for a second.

**Cause.** Only the anchor knows when it will rescue. A validator counted as voting only once it had voted or said that it may, which is after it has its seat.

**Fix.** Without a quorum the deadline is unknown, and the page says why. A linked validator with no vote counts as voting for the first height of a new set.

**Cost.** None.

**Tests.** `TestThePageThroughAReset` and `TestAQuorumStaysInSightAsSuspendedValidatorsReturn`.
