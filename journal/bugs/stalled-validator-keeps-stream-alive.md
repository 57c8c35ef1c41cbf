# On a stalled disk, a validator's streams passed for a quiet chain

**Found by.** A tester, a model, on real processes.

**How it showed.** New calls got 503, but an open stream had only heartbeats while a deposit became final elsewhere. Open waits went on too.

**Cause.** Streams ignored that the node was not ready. Also, the loop's lease was checked only as a call began, and a stuck loop changes nothing else that a call looks at.

**Fix.** A stream ends once its node has been unready for two heartbeats. Streams and waits check the lease at each heartbeat, and waits also before they answer. The lease alone was the first guess, and the script still failed: the loop runs on while a sync stalls.

**Cost.** They end up to 10 s late.

**Test.** `TestAStuckLoopEndsWaitsAndStreamsThatAreOpen`, `TestAStreamEndsAtANodeThatStaysUnready`.
