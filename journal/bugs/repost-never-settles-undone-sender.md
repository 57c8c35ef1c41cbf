# An expired payment got no last word if a reset had undone its sender's account

**Found by** a tester, a model, on real processes.

**How it showed.** Each post of it got `unknown_sender`.

**Cause.** A node dropped nothing from a sender with no final account, so that made-up senders could not fill its memory.

**Fix.** It says `dropped` once the final time has passed the expiry, and does not remember that.

**Cost.** Such a receipt has no proof.

**Test.** `TestAnExpiredPaymentIsDroppedThoughAResetUndidItsSender`.
