# A payroll's cancel reports the book's rows as cancelled, though another device has paid them under the name in NFD

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/cancel-calls-paid-rows-cancelled`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The cancel joined each spelling's outcomes, and matched no rows.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "one outcome", which failed first.
