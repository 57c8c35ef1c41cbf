# Three more sheets were misread with no doubt

**Found by.** Testers and a fixer, which were models.

**How it showed.** `5,200,` passed for row 200 among rows that were written otherwise. A file that was cut off in `1900` paid 19. A row `Total wages` below two equal wages was paid.

**Cause.** The doubts ignored how a row was written, a missing last newline, and labels of several words.

**Fix.** Each is now a doubt.

**Cost.** A typed sheet whose last row alone lacks its later cells needs a newline or `--as-read`. A row 200 that is written just like the others is still read as 5.

**Test.** `TestANumberedRowThatIsWrittenUnlikeTheOthersIsDoubted`, `TestAFileThatIsCutOffInItsLastAmountIsDoubted`, `TestARowThatMayBeATotalIsDoubted`. All failed first.
