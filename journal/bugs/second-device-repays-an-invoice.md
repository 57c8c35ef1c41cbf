# A payroll on a second device paid an invoice again

**Found by.** A tester, a model, on real processes.

**How it showed.** A laptop paid an invoice by hand. The office then ran a sheet that listed it, with no doubt. A renamed file on another device likewise paid every row again.

**Cause.** Rows were compared only with the book's own orders.

**Fix.** A payroll also reads the key's last 10,000 payments, unless its book accounts for all of them. A single order's payment is a doubt if it is like an unpaid row and no like row has followed it. Another payroll's rows are a doubt if this one is new and goes by its file's name. Single orders are not compared, so workers' equal orders still pay.

**Cost.** Up to ten pages of history for each plan, on a key that several books use. That nothing is left out of them is one node's word.

**Test.** `TestAPayrollIsComparedWithWhatOtherDevicesHavePaid`. `TestOpenADebtWithTwoNamesPaysTwiceWithoutABook` now shows what is left: a payment that the nodes have pruned.
