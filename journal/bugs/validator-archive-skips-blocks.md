# An archive on a validator skipped the blocks that it had missed

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** After 20 s away under load it kept a gap of 120 to 160 blocks.

**Cause.** Only followers preferred replay to a snapshot.

**Fix.** See [stopped-archive-skips-blocks](stopped-archive-skips-blocks.md).

**Cost.** As there.

**Test.** `TestAnArchiveJumpsOnlyOverWhatNobodyServes`.
