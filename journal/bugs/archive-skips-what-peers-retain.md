# A restarted archive skipped blocks that its peers kept

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The first validator to answer had a short history, and the archive installed its snapshot within milliseconds.

**Cause.** "No peer linked so far keeps it" was taken for "none does".

**Fix.** See [stopped-archive-skips-blocks](stopped-archive-skips-blocks.md).

**Cost.** As there.

**Test.** `TestAnArchiveJumpsOnlyOverWhatNobodyServes`.
