# A revoked payment waited for a funder that could not cover it

**Found by** the simulator, in a new test of the anchor.

**How it showed.** A payment of 171 from a balance of 64 stayed `reverted` for minutes, with its sender's later nonces. It waited for a blocked payment of 24.

**Cause.** [Our earlier fix](payee-of-blocked-payment-fails.md) asked only whether any blocked payment paid the sender.

**Fix.** The line adds those payments up, and waits only if they would be enough. It still waits for any shelved one.

**Cost.** None.

**Test.** `TestAnOwedPaymentWaitsForNoFunderThatIsTooSmall` failed before.
