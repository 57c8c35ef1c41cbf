# One slow node let a second device pay a waiting invoice again

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** The only listed node that had the first payment answered a second late, and both payments became final.

**Cause.** The new list of unanchored payments gave the other nodes half a second once two had answered. That suits blocks, which all nodes have, but a payment may wait at one.

**Fix.** Each node gets its full patience, and one that answers 429 is asked again within that.

**Cost.** A listed node that hangs costs 3 s for each order with a key.

**Test.** `TestAnySignedPaymentHoldsAnOrder`. The story "a payment that waits only at a slow node holds an order, and a skip fills its gap" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestALostBookPaysNothingAgain` has its story.
