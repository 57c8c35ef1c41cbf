# `pending --wait` sent a row that had been paid by hand

**Found by** a tester, a model, on real processes.

**How it showed.** A row's post was lost, and its wage was paid by hand from the same book. The payroll's repeat refused, and `pending --wait` paid.

**Cause.** A resume makes no plan, so it had no doubts.

**Fix.** It leaves out a row that is like a later single order in the book, and fails while that row is open.

**Cost.** After `--besides`, only the payroll's own command sends such a row again. A payment by hand from another device is still not looked for, and a row that a node holds can pay anyway.

**Test.** `TestAResumeSendsNoRowThatWasPaidByHandSince`, which failed first.
