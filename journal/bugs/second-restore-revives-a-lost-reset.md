# A second restore took back a reset that the first had lost

**Found by** a tester, a model, on real processes.

**How it showed.** Three validators had saved a notice, and the fourth alone had read a later reset. A restore logged the notice's block, and only one of the three read that. A second restore heard the other two and the fourth, took the reset back, and so rolled back a final block.

**Cause.** The quorum had saved that notice in the old history, where the reset overtook it. Nothing at those validators showed that the anchor had since gone on without the reset.

**Fix.** A notice counts as saved only with the first entry of the anchor's newest start. Over a third of any later quorum then holds that entry, and the anchor takes nothing of a history that so many have given up.

**Cost.** The first block after a start is final one poll later. The argument counts on that third to tell the truth. One liar of four that showed an old log did not get the block rolled back, in either case of `TestALiarAtASecondRestoreRollsNothingBack`.

The tester also restored a backup that held an entry which an earlier restore had lost. The anchor takes that for a second history and exits, though no node read the entry. The manual now says to leave its `data/` out. The bug is still open, and `TestOpenABackupWithAnEntryThatARestoreLostStopsTheAnchor` runs it.

**Test.** `TestASecondRestoreRollsBackNothingThatTheFirstLogged`.
