# A deleted index file of the archive came back empty

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** After the manual's remedy for a damaged `places-N`, one read and a restart, all 1,000 receipts gave 500.

**Cause.** A search creates a missing file, and a start looked only at the names.

**Fix.** A start also works the index out again if a file is short.

**Cost.** A look at each file's size.

**Test.** `TestNeverAnswersFromDamagedFiles`, in which an emptied index file must now give right answers, where it gave an error.
