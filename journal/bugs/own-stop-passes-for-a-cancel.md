# A run's stop of an ended round passed for a cancel

**Found by.** A tester, a model, on real processes.

**How it showed.** The run's repeat was told to finish a cancel that nobody had begun. The fix for waived books had brought this about.

**Cause.** Only the running call knew that the stop was its own.

**Fix.** A run seals its own round after the other's revival, and then stops that. No cancel can succeed by a stop that follows such a seal.

**Cost.** Rarely, one more fee.

**Test.** `TestARunsStopOfAnEndedRoundIsNoCancel`.
