# TypeScript's events could lose all but the first of a stop's receipts

**Found by.** A tester, a model, by reading.

**How it showed.** On a slow link a visit ended after the first receipt, and the next resumed past the others.

**Cause.** Only `replaced` and `expired` receipts were known to share an event's ID.

**Fix.** Any dropped receipt may.

**Cost.** None.

**Test.** `TestLongAnswersAndSlowLinks`.
