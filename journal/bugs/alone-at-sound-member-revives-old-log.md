# --alone at a sound member makes the others sign from old copies

**Found by** a tester, a model, on real processes.

**How it shows.** Two members were restored from backups, and waited in a roll call. The third, with the whole log, was started with `--alone`. The group signed terms below a final block.

**Cause.** [Our own fix](alone-ignored-by-group.md), which no release had. It took any member's flag for the group, though the operator had vouched only for that member's log.

**Fix.** The flag carries the log that its member was started on, and counts only if the leader's log begins with that. This holds for the leader's own flag too.

**Cost.** In that case the operator must start the members together.

**Test.** `TestAWordToSignAloneHoldsOnlyForTheLogThatItWasGivenOn`.
