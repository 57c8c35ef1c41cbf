# A kill between saving a proof and its block left a hole in the blocks

**Found** by a tester, a model, from reading `findHead`. 75 kills of real processes did not hit it.

**How it showed.** The lead is real, with no damage. A node that lags saves the proof of a block that it lacks, and is killed before it saves that block. It starts again and catches up. After a later proof and a clean restart, that one block is missing from its disk. Once a snapshot has passed such a hole, history starts after it, and earlier blocks get 410. `seams/bad-entry-loses-history-later` showed that last step for the same hole. We did not run it again for a kill.

**Cause.** `findHead` marked the anchor's checkpoint as saved, so nothing fetched it, but wrote it only if the copy of the anchor's log was damaged.

**Fix.** It writes the checkpoint whenever the log of blocks lacks it and it is newer than the snapshot. A hole that a snapshot has already passed stays.

**Cost.** One synced record at such a start.

**Test.** `TestAKillBetweenSavingAProofAndItsBlockLeavesNoHole` failed first. Its control, with no kill, passed.
