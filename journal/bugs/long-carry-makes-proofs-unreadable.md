# After a very long carry, the TypeScript client and the exchange could prove nothing

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** After 23,500 carried batches a proof was 8.6 MB, and TypeScript gave up with "its answer is over 8 MiB".

**Cause.** A proof listed every header up to the carry's tip.

**Fix.** See [exchange-stuck-after-800-block-carry](exchange-stuck-after-800-block-carry.md). An answer that is too large is now named as such.

**Cost.** As there.

**Test.** `TestACarrysHeadersAreFetchedOnce`, `TestACallTimesOutOnSilence` and, for TypeScript, `TestLongAnswersAndSlowLinks`.
