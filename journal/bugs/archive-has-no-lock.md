# Two nodes could write one archive

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** After 20 s of overlap it denied 5 to 18% of its payments, with no warning.

**Cause.** Only `data/` had a lock.

**Fix.** `archive/` has one too.

**Cost.** None.

**Test.** `TestTwoHomesCannotShareAnArchive`.
