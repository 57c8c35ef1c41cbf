# A dead owner's late run beat a large cancel

**Found by** a tester, a model. [An earlier entry](stalled-run-beats-a-cancel.md) admits the case.

**How it showed.** An owner's links stalled for 3 s, and it died as they delivered. Payments in its run paid, though their voids had come first.

**Cause.** A late run waited 2 s for its owner to withdraw it, so silence counted as consent.

**Fix.** A late run is proposed only once a status has come from its owner after those 2 s, and shows that it has reached the height at which the run arrived. A status alone would not do, since a stalled link also delivers old ones.

**Cost.** A late run in a large cancel waits for up to one heartbeat more.

**Tests.** `TestALateRunIsProposedOnlyIfItsOwnerStillFollowsTheChain` failed before.
