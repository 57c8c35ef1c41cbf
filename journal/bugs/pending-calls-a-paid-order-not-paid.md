# `pending` called an order unpaid after another worker had paid it

**Found by** a tester, a model, on real processes.

**How it showed.** One worker's payment expired, and another paid the order. The first went on listing it as "not paid".

**Cause.** `Refresh` and `Resume` skipped lapsed orders, as did TypeScript's `resume`.

**Fix.** An errand ends at `lapsed` only on a proof of its own call. A payment by another device that has only committed makes the order `sent` again. If the lookup fails, `pending` exits 1 and does not say "not paid".

**Cost.** One lookup for each lapsed order.

**Test.** `TestALapsedOrderIsLookedUpAgain`, and "a resume finds that another device has paid a lapsed order" in `TestTheBookOfOrders`.
