# An archive on a slow link never got past a burst

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One proof covered 150,000 payments. On 2 Mbit/s the archive fetched them again and again for 300 s, though the link carries them in 100.

**Cause.** A stretch is taken whole, and had a fixed time for its size.

**Fix.** That time doubles at each failure of the source, up to 64 times. So does that for a long carry's headers, which a second tester saw was left out. Keeping the rows of a failed try would waste less, but a source that always failed at the end could then fill the disk.

**Cost.** The failed tries take about as long again as the one that succeeds.

**Test.** `TestASlowSourceCostsOnlyTimeAndHoldsUpNoNewBlock`, `TestALongCarrysHeadersGetThroughASlowLink`.
