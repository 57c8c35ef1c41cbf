# A resumed stream said `dropped` before a payment's blocks

**Found by.** A tester, which was a model, by reading.

**How it showed.** For an order that two resets had revoked and the floor had passed, a replay began with `dropped`.

**Cause.** No batch is known to have dropped such an order, so the first final block told of it.

**Fix.** Only a final block of the present fork does.

**Cost.** None.

**Test.** `TestAResumedStreamTellsOfADropOnlyAfterThePaymentsLastBlock`, which failed first.
