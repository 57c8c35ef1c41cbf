# A payroll's cancel left its correction paying

**Found by** a model that tried to pay twice.

**How it showed.** `cancel --name wages` ended only that name, and `wages/rest` went on.

**Cause.** A cancel knew nothing of later names.

**Fix.** By [the two rules of a line](../a-corrections-name.md), it ends every name that has begun, and the first that has not.

**Cost.** A payroll that has begun costs two cancels, and can't be corrected afterwards. Its unpaid rows are written to a file.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant`, and TypeScript's `TestTheWalletsStories`.
