# A proposal's cancel hid the rows that had paid

**Found by** a tester, a model.

**How it showed.** `send` and `cancel --proposal` exited 0 for a payroll of which 1,000 rows had paid. The payroll's report still called them `open`.

**Cause.** They had words of their own, which looked only at the state.

**Fix.** Every cancel is told from the order's record in the same words, and `send` counts the paid rows when it fails. `--unsigned` writes no report, so run the sheet again for one.

**Cost.** None.

**Test.** `TestAPayrollPaysOnlyWhatIsMeant`, in "a proposal's cancel says that rows had paid".
