# A row could pass for a pruned row with its key

**Found by.** A reviewer, a model.

**How it showed.** For one pair in 2⁴⁹, a row that was never paid was called paid. This was listed as a limit of the design.

**Cause.** A record whose payment no node had was taken for the row's own.

**Fix.** Such a row is `unverified`, unless the wallet has signed it in that round, or knows that its sheet sealed the round. It is never signed again.

**Cost.** A wallet without the book needs an archive to call a pruned payroll paid.

**Test.** `TestARowDoesNotPassForAPrunedOneWithItsKey`, and `TestAPayrollPaysOneSheet` in TypeScript.
