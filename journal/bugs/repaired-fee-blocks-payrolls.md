# A fee that was already repaired had payrolls refused

**Found by** a tester, a model, on real processes.

**How it showed.** A mistaken `fee=100` was repaired before its date. A payroll was still refused for want of that fee.

**Cause.** `MostFee` counted every change to come.

**Fix.** Both libraries skip a change that the next replaces on the same date.

**Cost.** If a hostile proposer lets the mistake apply for a block, rows may be dropped, and the next run pays them.

**Test.** `TestARepairedFeeIsNotCounted` and `TestAChangeOfFees`.
