# `launch join` refuses a new home whose empty `data/` exists

**Found by** a model that tested the real programs.

**How it showed.** With a disk mounted there, it failed for lack of the genesis file that it was to write.

**Cause.** Any `data/` counted as proof that the home had run.

**Fix.** Only one with files in it does. A member's home that has never run is rewritten in place, so its mount stays.

**Cost.** None.

**Test.** `TestJoiningAgainTakesTheAnchorsNewURLButKeepsTheOperatorsOwn` now has such a folder.
