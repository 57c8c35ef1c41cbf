# A row that was called cancelled was paid by a later correction

**Found by** a tester, a model, that tried [an earlier fix](corrected-rows-are-reported-cancelled.md).

**How it showed.** A correction left a row out and paid in full. While a second that put the row back was on its way, the first sheet's report called it `cancelled`, and its advice paid it twice.

**Cause.** Only a name after a cancelled payroll counted as one that may still pay.

**Fix.** A row is `open` until the line ends in a name that can't be corrected.

**Cost.** A row that a correction took out stays `open` until the payroll is cancelled.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant`, and TypeScript's `TestTheWalletsStories`.
