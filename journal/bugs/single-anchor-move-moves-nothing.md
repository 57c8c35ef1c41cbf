# Moving a single anchor moved nothing

**Found by** a tester, a model, on the real programs.

**How it showed.** `group replace anchor-1 anchor-1=URL` said that the member votes, though the process there had no entries.

**Cause.** The leader checked only the name at that URL, and then reported on itself. Only another voter can hand a seat's log to its new process.

**Fix.** A member that votes alone checks that the URL leads to its own process. Otherwise it refuses, and says to use a new name, which does move the log.

**Cost.** None.

**Test.** `TestASingleAnchorIsNotMovedToAProcessThatLacksItsLog`.
