# A repeated correction paid after its cancel

**Found by** a tester, a model.

**How it showed.** `wallet rest` timed out, its advised cancel of `wages/rest` was final, and a repeat paid the rows as `wages/rest/rest`.

**Cause.** `Rest` passed over every cancelled name, since it could not tell its own cancels from the payer's.

**Fix.** By [the two rules of a line](../a-corrections-name.md), a correction of `X` pays only as `X/rest`.

**Cost.** A second correction must name the first.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant`, and TypeScript's `TestTheWalletsStories`.
