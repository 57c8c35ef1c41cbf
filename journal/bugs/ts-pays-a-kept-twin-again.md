# TypeScript paid a row again whose twin had paid

**Found by.** A tester, which was a model, by reading.

**How it showed.** Only the second of two equal rows had paid. With one taken out and `corrected`, the payee was paid again.

**Cause.** It looked only at the first twin's key.

**Fix.** It looks at the later twins, as Go does.

**Cost.** None.

**Test.** `countsAPaidTwin`, which failed first.
