# Old claims could not be listed

**Found by** a reviewer, a model, in the manual.

**How it showed.** The manual says to pay real money out by following `/v1/movements`. A follower that was down for a few hours got `gone`.

**Cause.** The list came from memory, and a summary forgets settled movements.

**Fix.** Each member keeps a table of all movements, which it can work out again from its log. The reviewer's other case, an undated deposit with a random ID, had already been [mended](forgotten-deposit-credited-again.md) for any log with no gap.

**Cost.** 225 bytes a movement. The first start after the upgrade reads the whole log. Movements in a gap stay `gone` at that member, even after a refill.

**Test.** `TestMovementsAreListedAfterASummaryHasForgottenThem`.
