# A restarted group signed another entry in place of a published epoch

**Found by** a tester, a model, on the real programs. **Partly open.**

**How it showed.** One follower had committed and served an epoch's entry when all three members were killed. The other two restarted with their disks, and gave that index to the end of their roll call.

**Cause.** A validator had handed back a commit that lacked a pending registration, and the epoch would make that registration due. A commit bears no time, so the anchor could not tell that it was in time, and gave the epoch up.

**Fix.** The anchor does know when the commit came back. If that was before the epoch's end, the commit was in time, and stands as a notice of that date would. Both are kept.

**What is left.** After a longer outage two runs look alike. In one the epoch was published, and the block missed its deadline. In the other the epoch was a deposed leader's, its successor made the block final, and the disks are from before that. Keeping the block is right for the second, and keeping both would break promise 3 in the first. So the epoch still gives way, as a reset does.

**Tests.** `TestARestartWithinAnEpochKeepsItsEntryAndACommit`, and `TestOpenARestartedGroupUnsaysAPublishedEpoch` for what is left.
