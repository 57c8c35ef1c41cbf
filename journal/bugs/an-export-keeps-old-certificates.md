# An export kept the database's old certificates

**Found by** a tester, a model.

**How it showed.** After a renewal it warned of an unknown authority for ever.

**Cause.** The URL and its files were read once.

**Fix.** Each connection reads them again.

**Cost.** None.

**Test.** `TestEachTryConnectsAfreshWithADeadlineAtBothEnds`, which changes a service file.
