# A node that missed a reset called a final cursor gone

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** It answered 410, "a reset discarded the cursor's batch".

**Cause.** It compared the cursor with its own unanchored batch of that number.

**Fix.** A final page judges a cursor only up to the node's final tip.

**Cost.** None.

**Test.** `TestAFinalCursorOfALaterForkIsNotGoneAtANodeThatMissedTheReset`.
