# Cancelling one order made a stopped payroll pay

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** The order's void closed the gap below 50 rows. Cancelling the payroll first sent the order instead.

**Cause.** The guard looked only at nonces below a call's own, and a cancel cleared its way as a payment does.

**Fix.** No call posts below a stopped payroll's rows. A cancel sends no other order, and names the one that it waits behind. One `wallet cancel` takes IDs and a `--name`.

**Cost.** A cancel behind a lost order lasts until that is repeated, cancelled or expired.

**Test.** `TestWhatWasStoppedDoesNotPay`.

**Since the rewrite for orders,** its tests are gone. Orders have no nonces, so none waits behind another, and no payment lets another in. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
