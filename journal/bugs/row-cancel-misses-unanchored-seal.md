# A row’s cancel missed a seal that was not final

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** The cancel exited 0, and the row paid under the other name.

**Cause.** It chose the name before its void, by anchored records.

**Fix.** Equal bytes are one series again. The cancel also looks again once its void is final, and a name that begins later gives way.

**Cost.** One more lookup for a name with an accent.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`. The second look has no test of its own.
