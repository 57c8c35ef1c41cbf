# Payments that were sent again used up the hold

**Found by** a tester, a model.

**How it showed.** A payer posted its 2,000 revoked payments again before their holder returned. Reading those settled orphans took over 4 s, and another payer's rival won.

**Cause.** A settled orphan bought back only 50 µs a payment, though it takes as long to fetch as any other.

**Fix.** [The hold goes by facts](../hold-by-fact.md): every new orphan buys back all the time, out of the allowance. A holder that returned only after a later reset had just that reset's small allowance, so each reset now keeps its own.

**Cost.** A hostile old set can spend its whole allowance with fewer orphans.

**Tests.** `TestNoRivalPassesAHolderThatKeepsUp` failed before, with "payments sent again" and "sent again, between resets".
