# A revoked payment waited for a funder that could not cover it

**Found by** the simulator, in a new test of the anchor.

**How it showed.** A payment of 171 from a balance of 64 stayed `reverted` for minutes, with its sender's later nonces. It waited for a blocked payment of 24.

**Cause.** [Our earlier fix](payee-of-blocked-payment-fails.md) asked only whether any blocked payment paid the sender.

**Fix.** The line adds those payments up, and waits only if they would be enough. It still waits for any shelved one.

**Cost.** None.

**Test.** `TestAnOwedPaymentWaitsForNoFunderThatIsTooSmall` failed before.

**The checker.** The same run then failed at that sender's later payment, which the 24 would have covered. The simulator demanded that it enter and fail, which is the earlier bug. Its model now works out by itself whether a payment that had paid lacks only the money of earlier revoked payments.
