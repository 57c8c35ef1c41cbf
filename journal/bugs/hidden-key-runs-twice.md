# A stale copy of a hidden validator's home got links, voted, and ousted the real one

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A validator moved behind sentries, and the home on its old machine started again. That one linked to every validator and voted within a second. The real one marked its record as lost.

**Cause.** A peer knew a process only by its direct link, and validators hear a hidden one through envelopes.

**Fix.** An envelope names its process, under its signature. For a key with no address, one that is under 5 s old counts as hearing that process, so the copy is refused and warns `key_in_use`. The age and the address both limit a relay that saves envelopes up to delay a restart.

**Cost.** A hidden validator's restart can wait up to 2.5 s for a sentry that still gets its last envelopes by another way, and a lying relay can make that 7.5 s. A hidden node whose clock is over 5 s slow is not guarded.

**Test.** `TestASecondProcessGetsNoLinkWhileAHiddenOneIsHeard`, `TestVotesReachValidatorsWithNoLink`.
