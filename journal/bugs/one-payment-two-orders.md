# TypeScript: one nonce payment closed two orders

**Found by** a tester, a model, on real processes.

**How it showed.** Two months' rent was owed, and one had been paid by nonce. Each order was held for that payment, accepted it, and ended `final`.

**Cause.** Nothing noted that an order had taken a payment.

**Fix.** The comparison saves the taker of each nonce in one step of the store, before the order closes. It also reads the listed orders, for those that an earlier release closed.

**Cost.** None.

**Test.** "one nonce payment closes one order" in `TestTheBookOfOrders`.
