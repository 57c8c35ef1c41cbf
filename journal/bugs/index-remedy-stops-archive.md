# The remedy for a damaged index on a tight disk stopped the node at every start

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With 1,171 MiB of archive and 200 MiB free, the operator deleted a `places-N` as the runbook says. Each start then filled the disk and exited.

**Cause.** The rebuild merged its runs without asking for room, as the running archive does.

**Fix.** It skips a merge that does not fit, and the running archive does that one when it can. So a rebuild beside the old index needs room for one index, not two.

**Cost.** Searches read more files until the merges are done.

**Test.** `TestAStartWorksTheIndexOutWithNoRoomToMerge`.
