# The last release called a paid payroll cancelled

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** Its user added `--cancelled pay`, and every row paid again.

**Cause.** The upgraded device had paid under NFC, and stopped the given NFD.

**Fix.** A payroll keeps the form of its accents, so no stop is sent.

**Cost.** It remains for a name with padding.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`.

**Open again.** That fix caused worse bugs, and [was undone](../one-name-for-a-payroll.md).

**Third attempt.** A run now pays [one forward](../one-name-for-a-payroll.md#a-forward-for-the-last-release) under the stopped spelling, in both wallets. The last release then refuses the sheet, also with `--cancelled pay`, and the tester's script passes. It costs such a payroll a fee and a wait, once. `TestTheLastReleaseSeesThatAPayrollInAnotherSpellingHasPaid` and `TestAPaddedPayrollBesideTheLastRelease` failed first.

**Still open.** A user who also adds `--corrected`, for a sheet that nobody has changed, pays twice: `TestOpenTheLastReleasePaysAPayrollInAnotherSpellingAgainAsCorrected`.
