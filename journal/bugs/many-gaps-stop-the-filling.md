# With 32 gaps, an archive never filled another whose start was pruned

**Found by** a tester, a model that had not written the code, by reading.

**Cause.** The bound that keeps a source from splitting gaps without end counted all spans, also those of old outages.

**Fix.** Past that bound each source may still split a gap once an hour.

**Cost.** A source that alone has some blocks can add 24 spans a day.

**Test.** `TestASourceCannotSplitAGapWithoutEnd`.
