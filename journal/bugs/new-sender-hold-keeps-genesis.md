# After `block_interval` rose, a node answered `not_ready` to a sender with no account

**Found by** a tester, a model, on real processes.

**How it showed.** With blocks 5 s apart in place of 200 ms, most such posts got 503 after a second.

**Cause.** The wait for a block went by the genesis file.

**Fix.** The node goes by the interval in force.

**Cost.** The clients still allow for the wait of genesis, so they may give up on such a post and send it again.

**Test.** `TestAPostWaitsForItsSenderByTheIntervalInForce`.
