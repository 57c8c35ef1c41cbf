# A wait at an archive denied a payment that was filled in meanwhile

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A wait began at a new archive, which then took the payment's block. It ended with 404 and `first=1`.

**Cause.** A wait searched the archive once, on the belief that whatever it takes is in recent history first. That is untrue of a filled gap, and [the coverage](wait-has-stale-covers.md) is of the last look.

**Fix.** A wait searches again whenever the archive has more blocks that recent history lacks. New blocks alone bring no search, so waits for unknown payments stay cheap.

**Cost.** One search for each such wait at each filled stretch or pruning.

**Test.** `TestAWaitFindsWhatAnArchiveFillsInMeanwhile`.
