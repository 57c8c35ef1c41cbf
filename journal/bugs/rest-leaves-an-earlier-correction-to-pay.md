# A row paid after a correction had taken it out

**Found by** a tester, a model.

**How it showed.** A correction with a wrong row timed out. A second without that row said that nothing was left, and the wrong row then paid.

**Cause.** With no rows to pay, nothing took the name `wages/rest`.

**Fix.** By [the two rules of a line](../a-corrections-name.md), a correction that leaves no row cancels that name. The command also refuses while its notes show a later correction on its way.

**Cost.** No correction can follow one that left no row.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant`, and TypeScript's `TestTheWalletsStories`.
