# A lost book or a second device paid twice

**How it showed.** A payment waited at a node that the wallet could not hear, or a reset had revoked it. Another book paid the same debt with the next nonce, and later both entered. For the same reason, a resume took a payroll's own pruned rows for another device's, and voided the rest. A cancel needed one void for each row, so a large one could lose, or outlast its command.

**Cause.** A nonce names no debt, so only a survey of every node could show that a debt was unpaid.

**Fix.** [The wallet pays by orders](../wallet-on-orders.md), and one stop ends a payroll. Programs that still pay by nonce keep these risks.

**Tests.** `TestALostBookPaysNothingAgain`, `TestARevokedOrderIsPaidOnce`, `TestAPayrollPaysEachRowOnce`, `TestOneStopEndsAPayroll`, `TestShortCommandsGetThrough` and `TestModel`.
