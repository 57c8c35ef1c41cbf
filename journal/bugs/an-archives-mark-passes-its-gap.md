# An archive's mark passed its gap, and every node pruned the gap

**Found by** a tester, a model.

**How it showed.** An archive came back after an outage with an empty `data/`, or reached only a new follower for two minutes. It skipped to a snapshot, and the validators pruned what they had kept for it. No node had those final payments any more.

**Cause.** The mark was the end of the archive's newest span.

**Fix.** The mark has both ends of that span, and a node keeps all its history while some of that is older. [The design](../archives-hold-pruning.md#gaps-and-the-excess) has the options.

**Cost.** A second signature in each mark. The release before still lets a gap go.

**Test.** `TestNodesKeepTheGapOfAnArchiveThatHasSkipped`, under the simulator's check that no node prunes what an archive lacks, and `TestANodeKeepsWhateverItHasThatAnArchiveLacks`.
