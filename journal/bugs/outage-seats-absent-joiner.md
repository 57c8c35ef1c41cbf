# An outage of the anchor seated a joiner that could not vote

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The anchor went down while a joiner that the quorum would need was held back. After an epoch and a half the validators included it, and no block came until the anchor was back.

**Cause.** They compared their clocks with a deadline that was worked out for an epoch which had not begun.

**Fix.** A registration is forced in only once the log shows its last epoch.

**Cost.** A node that reads the log late learns late that one is due.

**Test.** `TestAnAbsentJoinerWaitsOutAnOutageOfTheAnchor`.
