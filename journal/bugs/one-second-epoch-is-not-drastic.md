# `epoch=1s` needed no `--drastic`

**Found by** a tester, a model, on the real programs.

**How it showed.** Ten registrations then brought five to ten resets.

**Cause.** The guard wants four blocks in an epoch, and counted them by `block_interval`. An idle chain makes one a second.

**Fix.** It counts by the idle pace.

**Test.** `TestAnEpochMustHoldFourIdleBlocks`.
