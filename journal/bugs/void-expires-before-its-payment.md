# A void expired before the payment that it cancelled

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** In a halt of over 10 minutes, 14 cancelled payments came back and paid.

**Cause.** A void lasted 10 to 20 minutes, whatever its payment had left, and Go went on posting an expired one.

**Fix.** A void lasts at least as long as its payments, and one that doesn't is signed anew.

**Cost.** None.

**Test.** `TestWhatWasStoppedDoesNotPay`. The story "a void outlives its payment" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. `TestAnOrderThatIsLeftUnsettled` has its story.
