# Payments that passed money on ended the hold

**Found by** a tester, a model.

**How it showed.** In each of 400 revoked blocks, accounts passed on what they had just got. All paid again, and yet a later payer's rival won in mid-fallback.

**Cause.** The pool forecast which owed payments would pay, from their senders' balances at the head. It left out what earlier owed payments bring, so these bought no time.

**Fix.** [The hold goes by facts](../hold-by-fact.md): it counts the payments that have committed and paid. The forecast is gone.

**Cost.** A node reads each result of each batch once more during a fallback.

**Tests.** `TestNoRivalPassesAHolderThatKeepsUp` failed before, with "money passed on".
