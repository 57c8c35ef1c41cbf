# An export lost the postings of a draft that was moved away

**Found by** a tester, a model.

**How it showed.** A job shipped everything but `export.json` out of a running export's folder. The next run exited 0 and called the period complete, and the files had 100 of a shop's 600.

**Cause.** The cursor was committed before the draft's rename failed, and the next run took the missing draft for a file that had been published and moved.

**Fix.** A rename that finds no draft takes the state back. The state says `naming` until the rename is recorded. If a run is killed in between, and both names are then gone, the next asks for the file and does not guess.

**Cost.** That last case needs an operator.

**Test.** `TestNoCursorPassesADraftThatWasMovedAway` and `TestAFolderDoesNotGuessWhetherAMovedFileHadItsName`.
