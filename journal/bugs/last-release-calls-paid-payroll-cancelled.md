# The last release called a paid payroll cancelled

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** Its user added `--cancelled pay`, and every row paid again.

**Cause.** The upgraded device had paid under NFC, and stopped the given NFD.

**Fix.** A payroll keeps the form of its accents, so no stop is sent.

**Cost.** It remains for a name with padding.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`.

**Open again.** That fix caused worse bugs, and [was undone](../one-name-for-a-payroll.md). `TestOpenTheLastReleaseCallsAPayrollInAnotherSpellingCancelled` shows this one.
