# The wallet paid its own report as a new payroll

**Found by.** A tester, a model, on real processes.

**How it showed.** A job that paid every CSV file of a folder paid `2027-01.outcomes.csv` on its second run.

**Cause.** The report has the columns `to`, `amount` and `reference`, and the reader ignored the others.

**Fix.** A file with the report's columns is refused.

**Cost.** None.

**Test.** `TestAReportOfOutcomesIsNoPayroll`.
