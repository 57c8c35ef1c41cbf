# After a carry of 800 blocks, an exchange on a slow link never credited again

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** At 10 Mbit/s it credited 1 of 102 deposits, after 140 MB. Each proof was 300 KB.

**Cause.** A proof listed every header up to the carry's tip. Each call had 3 s in all, and a page that ran out of time threw its proofs away.

**Fix.** Clients ask for at most eight headers in a proof, and page down from the tip with the new `/v1/batches/{id}/headers`. The checked IDs are kept under that tip, since a batch of a dead fork must not pass into another. A call ends after 3 s of silence or 30 s in all. Anchored rows are kept for the next try of a page. Nodes and archives serve this for carries that are already anchored.

**Cost.** One more call for each tip that is over seven batches away. `/proof` now refuses an unknown query parameter. A node that drips its answer costs 30 s, not 3.

**Test.** `TestACarrysHeadersAreFetchedOnce`, `TestACallTimesOutOnSilence` and, for TypeScript, `TestLongAnswersAndSlowLinks`.

Bounding the batches of a carry block would help no carry that is anchored, and would slow resets. Timing out on silence alone would let a liar drip one answer for hours, hence the 30 s.
