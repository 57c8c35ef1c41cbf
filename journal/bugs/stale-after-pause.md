# A node that woke from a pause answered from its old state

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Up to 22 of 120 waiting calls got 404 for a final payment, or an old balance.

**Cause.** The loop queued its fall of readiness for another goroutine, and released the held calls at once.

**Fix.** A fall counts from the moment that it is queued. A rise still waits its turn.

**Cost.** None.

**Test.** `TestAFallOfReadinessDoesNotWaitItsTurn`.
