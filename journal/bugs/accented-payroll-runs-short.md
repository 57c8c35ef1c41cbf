# A payroll in NFD ran short of a fee

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** A balance that passed the check dropped a row.

**Cause.** Nothing counted the stop of the given name.

**Fix.** A payroll keeps the form of its accents, so no stop is sent. Both wallets count the stops that remain.

**Cost.** None.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`.
