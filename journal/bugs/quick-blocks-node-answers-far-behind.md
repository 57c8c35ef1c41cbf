# With quick blocks, a node answered from a discarded fork

**Found by** a tester, a model.

**How it showed.** With 200 ms blocks, a node that had missed a reset answered until it was about 40 blocks behind.

**Cause.** A recent batch excused any lag, also behind peers on a higher fork.

**Fix.** It no longer excuses that. The manual now gives the exception.

**Cost.** None.

**Tests.** `TestQuickBlocksExcuseALagOnlyOnTheSameFork` failed before.
