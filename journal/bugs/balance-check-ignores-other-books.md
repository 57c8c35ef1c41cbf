# A payroll's balance check left out another book's waiting payments

**Found by** a tester, a model, from reading. A story showed it.

**How it showed.** With 1,000 in the account and another book's 600 waiting in a halt, a payroll of 500 passed its check.

**Cause.** It counted only the book's own open orders.

**Fix.** It also counts the waiting payments that the book has met, one for each nonce.

**Cost.** One that nodes have since lost counts until it expires.

**Test.** `TestABalanceCheckCountsAnotherBooksWaitingPayments`.

**Since the rewrite for orders,** its tests are gone. It is back, and open: the wallet reads no waiting payments. The rows that the balance lacks are dropped, and the next run pays them. `TestOpenABalanceCheckMissesAnotherBooksWaitingOrders` shows it.
