# Two stopped payrolls refused each other

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** Both timed out in one outage, and each repeat said to run the other.

**Cause.** The new guard for rows above a call's own, with the old one for rows below, left no order in which to repeat them.

**Fix.** A run that only another payroll has stopped is noted in the book, and its rows no longer count as stopped.

**Cost.** The first repeat is still refused.

**Test.** `TestARepeatFinishesWhatWasBegun`.

**Since the rewrite for orders,** its tests are gone. Orders have no nonces, so none waits behind another, and no payment lets another in. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
