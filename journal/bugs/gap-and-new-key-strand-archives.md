# After a restore with a gap and a new key, no archive could take the gap's blocks

**Found by.** A tester, a model, on real processes.

**How it showed.** A second archive refused the first one's true blocks as signed by a retired key, and stayed incomplete.

**Cause.** For a block in a gap, the anchor vouches for the first block after the gap. The archive took only the very same block.

**Fix.** It follows the source's headers from the vouched block down to its own, and keeps a header of each page for the next stretch.

**Cost.** The gap's headers are read about three times. The source must reach the end of the gap.

**Test.** `TestBlocksInAGapOfTheAnchorsLogMustLeadToTheFirstAfterIt`.
