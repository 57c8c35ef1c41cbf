# A slow holder frees a payment that had failed

**Found by** a tester, a model, on real processes. **Open.**

**How it shows.** The holder sends at 5 Mbit/s. A nonce that had failed pays 27 s after the holder's return, with the payment that needs its money still unread. It showed again after [the wait for unread orphans](holder-restart-frees-failed-payment.md) was mended.

**Cause,** probably: that wait is 16 s from the last whole orphan, and one of 24,000 payments takes longer to reach four validators. It was not traced.

**A fix** should count the bytes that arrive, or scale the wait by the next orphan's size. None was tried.

**Test.** Its script, which `TestOpenScripts` expects to fail.
