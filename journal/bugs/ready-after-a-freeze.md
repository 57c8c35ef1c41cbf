# A node that woke from a freeze said that it was ready

**Found by** `audit/run`, with seed 940104.

**How it showed.** A follower was frozen for 9 s. In its first 30 ms awake it refused payments and reads as `not_ready`, but `/v1/overview` said `ready` with a block that was 9 s old. `/readyz` gives the same answer, so a balancer could have sent clients there for 0.1 s.

**Cause.** A node reuses its last look at itself for 0.1 s, and dated that look by its end. The freeze came in the middle of one, which so counted as new when the node woke.

**Fix.** A look is dated by its beginning, and a call shares it only if it came within 0.1 s of that. The other cached answer, the state of the anchor's group, promises no freshness.

**Test.** `TestALookThatAFreezeInterruptsIsNotUsedAgain`, seen failing first.
