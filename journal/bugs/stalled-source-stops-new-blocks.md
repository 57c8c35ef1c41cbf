# A source that stalled in a long stretch stopped an archive's new blocks

**Found by** a tester, a model that had not written the code, on real processes, in [an earlier fix](silent-source-starves-fill.md).

**How it showed.** A source went silent after 300,000 payments of a carry. For 70 s the archive took none of its own node's blocks.

**Cause.** Only the first 262,144 payments were fetched before the tables were locked.

**Fix.** A longer stretch of a gap is fetched into a file first.

**Cost.** It is written and hashed twice, and needs 161 more bytes a payment meanwhile.

**Test.** `TestASourceThatStallsInALongStretchHoldsUpNoNewBlock`.
