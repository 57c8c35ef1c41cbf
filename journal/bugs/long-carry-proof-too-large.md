# After a very long carry, the Go wallet could not read a proof

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** It stopped reading at 8 MiB, and said "unexpected end of JSON input".

**Cause.** A proof listed every header up to the carry's tip.

**Fix.** See [exchange-stuck-after-800-block-carry](exchange-stuck-after-800-block-carry.md). An answer that is too large is now named as such.

**Cost.** As there.

**Test.** `TestACarrysHeadersAreFetchedOnce`, `TestACallTimesOutOnSilence` and, for TypeScript, `TestLongAnswersAndSlowLinks`.
