# A node called a renewed order barred and final, and then paid it

**Found by** a tester, a model, on real processes.

**How it showed.** The post of a barred order's renewal, with `since` and `wait=final`, was answered `barred` after 3 ms. Half a second later the order had paid.

**Cause.** The outcome was looked for from the order's date, though the conversion or stop does not reach a payment that is signed from later.

**Fix.** While the posted payment lives, only a conversion or stop that reaches it ends the order.

**Cost.** None.

**Test.** `TestAnOrderThatIsSignedAgainAfterItsEndIsOpenUntilThatEnters`.

**A case that the fix missed.** A tester, a model, saw by reading that a second stop which was only committed took on the first one's `final`. `TestARenewedRowIsOnlyAsStoppedAsTheStopThatReachesIt` shows it.
