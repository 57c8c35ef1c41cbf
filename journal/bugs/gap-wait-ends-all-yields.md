# The end of the wait for a gap ended every yield

**Found by** a tester, a model, on real processes.

**How it showed.** After the minute, two payments that had failed both paid, and a committed one in their batch was dropped.

**Cause.** Both had been set to yield for a blocked payment. The batch could excuse neither, and so had both pay.

**Fix.** Their sender's payments are replayed again, with nothing kept for the blocked ones.

**Cost.** Up to 16 more passes over the ready payments.

**Test.** `TestPaymentsYieldToAReadyOneOnceTheWaitForAGapIsOver` failed before.
