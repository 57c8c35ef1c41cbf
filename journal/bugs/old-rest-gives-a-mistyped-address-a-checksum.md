# `migrate --rest` gave a mistyped address a checksum

**Found by** a tester, a model.

**How it showed.** A row in small letters with a wrong digit was written to the rest's file with capitals, and then paid with no doubt.

**Cause.** The command read the sheet and dropped its doubts.

**Fix.** It raises them all before it writes, and takes `--as-read`.

**Cost.** None.

**Test.** `TestTheRestOfAnOldPayrollLeavesOutWhatThisReleaseHasPaid`.
