# TypeScript: undated orders timed out after a large payroll

**Found by** a tester, a model, on real processes.

**How it showed.** After a payroll of 250,000 rows, each undated order gave up after its minute.

**Cause.** A node proves about 131,000 records at once. The wallet asked for all, took the refusal for pruned history, and then proved every payment from history.

**Fix.** It reads the table in parts. Those can be of different blocks, so it reads the last second once more, which gives an exact count for the account.

**Cost.** None.

**Test.** "an undated order reads a large table in parts" in `TestTheBookOfOrders`.
