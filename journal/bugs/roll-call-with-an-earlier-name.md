# A roll call with an earlier name counted a standby by itself

**Found by** a test that was written to settle a doubt of [a second reading](../reading-deputies-and-early-cuts.md). No random seed had shown it.

**How it showed.** A standby slept through a roll call, and later read its outcome in the log. Then the active node lost power, the signer was wiped, and the standby took over while it lagged. The anchor was restored from empty disks with its clock set back, so its roll call got an earlier name. Nobody that answered had heard of the later one. The roll call ended without the first node, which alone had the last final blocks, and the anchor signed another history over them.

**Cause.** A node that has taken over names its partner until the roll call is over. It took a roll call for over once its log held the outcome of that one or of a later one, and names are ordered by the anchor's clock.

**Fix.** Only the outcome of that very roll call counts. The partner then has to answer, and shows the later name.

**Test.** `TestARollCallWithAnEarlierNameStillWaitsForBothNodes`, which `mutations.sh` also runs against the old rule.
