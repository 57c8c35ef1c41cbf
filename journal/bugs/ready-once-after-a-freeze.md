# A follower that woke from a freeze still said once that it was ready

**Found by** `audit/run`, with seed 940131.

**How it showed.** A follower was frozen for 10 s, and the call that waited for it got `ready` with the height from before.

**Cause.** This was found by reading, and the audit was not run again. The count of uptimes takes a look at the node on a timer, which fires as the process wakes, and it does not wait for the loop as a call does. A look asks the replica before the loop's step, so it got the state from before the freeze. The waiting call then shared that look, which was new by its date.

**Fix.** The replica withdraws its readiness as soon as it is told the time after a sleep. And a look counts as ready only if the node still is after the step that follows it.

**Cost.** None.

**Test.** `TestANodeThatHasSleptIsUnreadyBeforeItsNextStep` and `TestALookGoesByTheStepThatFollowsIt`.
