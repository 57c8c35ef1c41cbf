# A validator that loads a large ledger, or rolls far back, says that it is unable

**Found by** a model that read the code. It was not shown on real programs, and no release had it.

**How it would show.** Reading 200 million opening balances is one job of minutes, and executing a long chain again is one of many seconds. After 5 s the node told the anchor that it could not vote. So the first validators to finish would have had the rest suspended, by a reset.

**Cause.** One measure, the age of the oldest job, stood both for "a standby would do better" and for "this may never end".

**Fix.** The anchor is told only of a job that has made no headway for 5 s. The store says when it works on memory, since only the disk can hang. The lease still goes by the job's age.

**Cost.** No rescue shortens the wait for a quorum that is slow to load.

**Test.** `TestALongJobMakesANodeUnableOnlyIfItHangs`, `TestALedgerJobHangsOnlyOnceItMakesNoHeadway`, `TestLongJobsShowHeadwayButNotWhileTheyWaitForTheDisk`.
