# A wait that spanned a pause was answered from before it

**Found by.** A tester, a model, on real processes.

**How it showed.** After SIGCONT, some waits got 404 or an empty page for a payment that was final elsewhere.

**Cause.** The loop's lease was checked only as a call began.

**Fix.** A wait [checks it again](stalled-validator-keeps-stream-alive.md) before it answers.

**Cost.** None.

**Test.** `TestAStuckLoopEndsWaitsAndStreamsThatAreOpen`.
