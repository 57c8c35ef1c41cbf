# A node said that it was current for as long as its index stalled

**Found by** a tester, a model, on real processes.

**How it showed.** One sync of a follower's index stalled. 15 s later it was 100 blocks behind and answered 404 for a final payment, yet was ready and not cut off.

**Cause.** The replica's loop only queues announcements, and judged readiness by itself. Nothing watched the queue, and word of being cut off waited in it too.

**Fix.** Each announcement falls due after 2 s, or when a follower's lease would have ended without it. The node is not ready while one is overdue: waits get 503, and streams end. Bad news no longer waits in the queue.

**Cost.** A node whose index is 2 s behind refuses calls, also when the cause is load or a long carry.

**Test.** `TestANodeWhoseIndexHasStalledSaysSo`, which fails with the check taken out, and `TestAStalledIndexDoesNotHideThatTheNodeIsCutOff`.
