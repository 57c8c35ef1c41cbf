# An archive that had lost two files began anew over the rest

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With `contents` and `blocks-000000` deleted, it started as a new archive, and overwrote its spare contents and its payments.

**Cause.** It took a folder for empty if it had neither of those two.

**Fix.** Any table, or either copy of the contents, shows that an archive is there.

**Cost.** None.

**Test.** `TestAnArchiveNeverBeginsAnewOverItsFiles`.
