# TypeScript's payroll paid what its own book had paid by hand

**Found by.** A tester, a model, on real processes.

**How it showed.** A wage that was pruned, or on its way, was paid again as a row with no doubt.

**Cause.** `payMany` read only the nodes' lists.

**Fix.** It also reads the book's open orders, and a list of its paid ones by payee.

**Cost.** One more write for each paid order. The list keeps the last 200 for each first byte of a payee, and starts with a book's last 50.

**Test.** `TestAPayrollAfterOthers`.
