# A revoked payment waited an hour for money that could not cover it

**Found by** seed 137 of `TestReplaysUnderRandomFaults`.

**How it showed.** A payment of 196 waited with a balance of 97. All that could still come was 66, which was stuck behind another sender's gap. So it held up its own sender's later payments until its last call, and would then have failed anyway.

**Cause.** The replay noted which accounts the waiting entries would pay, but not how much.

**Fix.** It adds the amounts up. From protocol 9, a plain payment that they could not cover gets its result at once, if no orphan is missing.

**Cost.** New money that comes later no longer saves such a payment. That was already so if nothing was stuck.

**Test.** The case "a payment waits behind another sender's gap only if what is stuck there could cover it" of `TestWhatComesOfARevokedPayment` failed before.
