# The pruned cancel of a payroll that never began passed for its namesake's

**Found by.** A model that mended the other cases of names that share 20 bits.

**How it showed.** A new payroll was refused as cancelled, on a device with no book.

**Cause.** A stop's record has only the series, and no seal showed whose it was.

**Fix.** The stop of a round with no seal is followed by a label, which is [a memo](../memos.md) with 25 more bits of the name.

**Cost.** Such a cancel waits for finality once more. Stops of the last release have no label, and still pass for the payroll's own.

**Test.** `TestAPrunedStopOfANamesakeThatNeverBeganIsNoCancel`, which failed first, and `followsOneThatNeverBegan` for TypeScript.

**What is left.** `TestOpenAPrunedStopOfANamesakeByTheLastReleasePassesForACancel` shows a stop with no label, which is a limit of the design.
