# `--cancelled pay` undid a cancel that came after it

**Found by.** A tester, a model, on real processes.

**How it showed.** A run waited at its last question, or for its nodes. Another device's cancel exited 0, and the run then paid every row.

**Cause.** The answer named no cancel, so it covered whatever the run found later.

**Fix.** It covers the cancels up to the preview that was answered, or else up to the anchor's checkpoint at the run's start. Comparing seconds was not enough, since the script's cancel entered in the preview's own second. Such a cancel's proof gives its batch.

**Cost.** `--cancelled pay` needs the anchor. If that is out of reach too, the run starts when it answers.

**Test.** `TestPayingCancelledRowsUndoesNoLaterCancel`.
