# A skip to a summary froze an archive, and lost history within `retain_for`

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The archive stayed at block 532 while its node reached 16,813. After a restart both it and a follower with `retain_for` lacked final payments.

**Cause.** The node skipped the anchor's entries by `retain` alone. An archive takes a block only with its entry, and a start discards blocks from before the log.

**Fix.** An archive that has any history reads every entry. Another node skips only a summary that is older than `retain_for`.

**Cost.** They read the entries that they missed.

**Test.** `TestANodeSkipsNoEntryThatItsHistoryNeeds`.
