# A TypeScript store paid its padded payroll again

**Found by** a tester, a model, on real processes.

**How it showed.** The last release paid `"march "`, and this one paid `"march"` from the same store.

**Cause.** The store has only a hash of each name, and the wallet read only the given spelling.

**Fix.** It tries the likely paddings against those hashes.

**Cost.** Up to 75 reads of the store for each payroll, and each leaves an empty text.

**Test.** `TestAStoreKnowsThePayrollThatTheLastReleasePaidWithPadding`.
