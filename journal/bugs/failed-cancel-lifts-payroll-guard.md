# A cancel that reached no node let the next payment release a payroll

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** The next payment took the freed nonce below 50 cancelled rows, and all paid.

**Cause.** The guard counted only rows that were `sent`, and ran only for a payment that was stuck.

**Fix.** Before any post, the wallet looks for cancelled orders above it. It posts their voids to every node, needs two to take them all, and gives them 3 s to spread. Only then does it use a lower nonce. Refusing the later payment instead would gain nothing, since the repeated cancel must take these very steps.

**Cost.** Such a call waits 3 s.

**Test.** `TestWhatWasStoppedDoesNotPay`.

**Since the rewrite for orders,** its tests are gone. Orders have no nonces, so none waits behind another, and no payment lets another in. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
