# TypeScript's `sign` called an order cancelled that had paid

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** After a cancel had timed out, `sign` threw `Cancelled` and advised a new key. The invoice was paid twice.

**Cause.** It threw that for the state `cancelling` too.

**Fix.** It throws `Unsettled`, with the payment and the key.

**Cost.** None.

**Test.** The story "an order whose cancel has not ended is not called cancelled" in `TestTheBookOfOrders`.
