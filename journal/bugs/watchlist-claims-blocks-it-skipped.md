# A watchlist's first page claimed blocks that it had not read

**Found by** a tester, a model, on real processes.

**How it showed.** A page with no cursor waited at a new archive, which filled in its past meanwhile. The page said `from_height: 1`, and lacked a deposit of block 4.

**Cause.** `from_height` was read apart from the batches, and again in each round of the wait.

**Fix.** The read of the batches returns where it began. The page and its header keep that of the first round.

**Cost.** None.

**Test.** `TestAWaitingPageDoesNotClaimWhatAnArchiveFillsInBehindIt`, and `TestEveryAnswerIsTrueWhateverComesBetweenItsReads`. Each fails with its half taken out.

**A mistake on the way.** The first test still passed with the fix taken out. That showed that the fix gave an archive's pages the first height of its recent history, so a later fill would never have shown. The test now checks the next page too.
