# TypeScript sent a payroll that the balance did not cover

**Found by.** A tester, a model, on real processes.

**How it showed.** After a payment that had committed and was not final, two of four rows paid.

**Cause.** The check took the larger of the committed and the anchored balance, in case an earlier run's rows had committed.

**Fix.** It goes by the committed balance. If that falls short, it waits until those payments are anchored, and counts the open rows again.

**Cost.** Such a refusal waits for finality.

**Test.** `TestAPayrollGoesByTheCommittedBalance`.
