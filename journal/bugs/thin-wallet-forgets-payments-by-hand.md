# The thin wallet forgot payments by hand

**Found by** a tester, a model, with the scripts of [two](monthly-script-pays-a-wage-paid-by-hand.md) mended [bugs](known-7d-forgotten-order-repaid.md).

**How it showed.** A monthly script with `--repeated pay` paid a wage that a clerk had just paid by hand. And after an unrelated payroll of 10,001 rows, a sheet paid an invoice again with no doubt.

**Cause.** The command compared a sheet with the key's last 10,000 payments, and kept no note of a single order once it had paid. `--repeated pay` answered for those too, before anyone had seen the question.

**Fix.** The record keeps the last 1,000 single orders that paid. A row that is like one needs `--besides ID`, which no script can give in advance. The payroll then drops that note, so the next month's is not asked.

**Left.** Another device and the libraries have no such note. To the ledger, two IDs are two debts.

**Tests.** Two stories of `TestAPayrollPaysOnlyWhatIsMeant`.
