# A new archive that joined after a summary never grew

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Its node was at block 38,149, and the archive at 0, with no warning.

**Cause.** Its log started at the summary, yet it replayed from genesis. The outline looked for an entry among the next 1,153 blocks only.

**Fix.** A new archive reads the whole log while peers with its `retain` could still keep block 1. Past that it takes a snapshot at once, and the outline passes over any replayed block that no entry vouches for, which `sources` then fill in.

That guess was itself a bug, and [is gone](empty-archive-never-starts.md).

**Cost.** None is left.

**Test.** `TestANodeSkipsNoEntryThatItsHistoryNeeds`, `TestAnOutlinePassesOverBlocksFromBeforeTheSummary`.

The tester's script no longer reaches the case, since such a node now takes any snapshot on offer. `TestANewArchiveGrowsThoughItsNodeReplaysFromBeforeTheSummary` offers none, and fails if the outline does not pass over the replayed blocks.
