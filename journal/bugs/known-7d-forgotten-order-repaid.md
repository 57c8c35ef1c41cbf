# A large payroll made the book forget a payment by hand

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** After 10,001 rows, a payroll paid again an invoice that had been paid by hand seconds before.

**Cause.** Closed orders with no key were dropped by count, and their nonces stayed known.

**Fix.** A book on disk keeps every paid order. Keeping it as a stranger, as first planned, would have made an intact book hold single orders for its own payments. A wallet with no folder runs no payroll, and still forgets.

**Cost.** The book grows with orders that have no key, as it does with the others.

**It came back.** The wallet that was rewritten on orders dropped them by count again, and the old test went with the old wallet. A later run of the tester's script showed it: a large payroll now always makes the book write its summary. Now every book keeps every paid order, with a folder or without.

**Test.** `TestADoubtfulPayrollIsRefused`, "a row that was paid by hand with no ID, however many orders ago".
