# A payroll whose repeat was refused could then pay by any call

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One outage stopped two payrolls. The payer repeated one, was refused, and cancelled the other. That cancel, or any later payment, made the refused one's rows pay.

**Cause.** The mend for [two payrolls that refused each other](two-stopped-payrolls-block-each-other.md) lifted the guard for every call, where one needed it.

**Fix.** Those rows go only with the repeat of another stopped payroll, and the refusal says so.

**Cost.** None.

**Test.** `TestAPayrollWhoseRepeatWasRefusedIsStillStopped`.

**Since the rewrite for orders,** its tests are gone. Orders have no nonces, so none waits behind another, and no payment lets another in. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
