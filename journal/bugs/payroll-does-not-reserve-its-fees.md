# The manual said that no later row of a payroll lacks money

**Found by** a tester, a model.

**How it showed.** A payroll was cut short, another payment took the balance, and the other rows lacked their fees.

**Cause.** The ledger holds only the rows' total.

**Fix.** The manual now says so. The ledger is unchanged: no money is lost, the error names the cause, and holding fees would change stored records.

**Cost.** The promise is narrower, and this is no fix of the ledger.

**Test.** `TestAPayrollPaysEachRowOnce` has the case, in "though another order takes the balance meanwhile".
