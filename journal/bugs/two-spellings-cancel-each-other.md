# Two runs stopped each other’s spelling

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** Both called the payroll cancelled.

**Cause.** Each sealed its own name, and stopped any other that had begun.

**Fix.** The first seal wins, and the later run moves over.

**Cost.** The loser's seal.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`.
