# After a carry of 800 blocks, a paid payroll could not be finished on a slow link

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** At 20 Mbit/s, 64 proofs of 350 KB timed out together, again and again.

**Cause.** A proof listed every header up to the carry's tip.

**Fix.** See [exchange-stuck-after-800-block-carry](exchange-stuck-after-800-block-carry.md). An answer that is too large is now named as such.

**Cost.** As there.

**Test.** `TestACarrysHeadersAreFetchedOnce`, `TestACallTimesOutOnSilence` and, for TypeScript, `TestLongAnswersAndSlowLinks`.

Since [payrolls are sealed](../sealed-payrolls.md), `TestAPayrollThatAResetCarriedIsFinishedWithFewHeaders` tells this story on real processes. It counts headers in place of timing a slow link.
