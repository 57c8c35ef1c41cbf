# A statement ended where one stale node had stopped

**Found by** a tester, a model, on real processes.

**How it showed.** With the first node cut off and the anchor 300 ms away, a statement lacked a final payment of 5,000, and did not fail.

**Cause.** It began from the first sound proof of the balance. Only the anchor said how new that must be, and a slow anchor was passed over.

**Fix.** The proof must also be as new as the final balance on which the witnesses agree.

**Cost.** None but one call, which replaces that for the clocks.

**Test.** `TestAStatementDoesNotEndWhereAStaleNodeStopped`.
