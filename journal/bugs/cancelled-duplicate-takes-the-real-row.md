# A cancelled duplicate passed for the row that was left

**Found by** a tester, a model, on real processes.

**How it showed.** The wage was not paid, and another device paid it after the cancel of the listed key.

**Cause.** Among equal rows, a cancelled one went before one that was unsigned or dropped.

**Fix.** Cancelled rows go last.

**Cost.** None.

**Test.** `TestACancelledDuplicateDoesNotPassForTheRowThatIsLeft`, seen to fail first.
