# A mend waited for room that history held

**Found by** a tester, a model, by reading. A test bore it out.

**How it showed.** A node that needed a whole new base shed nothing, though its history would have made the room.

**Cause.** The budget counted only the next snapshot of changes.

**Fix.** After a mend has failed, history is shed for a whole snapshot. None goes unless it is enough, since a start might still replay it.

**Cost.** Such a node keeps less history.

**Test.** `TestHistoryIsShedForAMendOnlyIfThatIsEnough`.
