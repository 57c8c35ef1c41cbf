# A payroll paid only some rows, behind another device's waiting order

**Found by.** An earlier fixer, a model.

**How it showed.** In a halt, the payroll passed its check. The waiting order then took the money, and rows were dropped.

**Cause.** The balance was checked only before the wait.

**Fix.** Both wallets check again once their seal is final, and send no row if the money is gone. Asking nodes for waiting orders was not built: an order can be at any node, or still on a link.

**Cost.** The seal's fee is spent. A preview, a run that needs no new seal, and an order that enters after the seal are as before.

**Test.** `TestAPayrollSendsNoRowIfAWaitingOrderHasTakenItsBalance`, `TestAPayrollAfterOthers`.
