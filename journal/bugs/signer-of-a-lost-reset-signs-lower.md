# A wiped signer of a lost reset signed for a lower fork

**Found by** a tester, a model. A reviewer, another model, found the rule that ends it.

**How it showed.** One validator alone read a reset, and signed its fork block. The anchor was restored without it, and went on at the old fork. The validator came back with an empty disk and voted there, against promise 1.

**Cause.** A validator signed for a fork as soon as its own disk held the reset. We had called that beyond repair, since nothing is left to show the signature. But the signature need not be made.

**Fix.** A status names the reset that its sender has synced, once its log is fresh. A validator signs the fork block only when a quorum of the new set names the same reset. Any roll call of that set then meets an honest holder.

The first sketch had a flag in place of the entry's hash. After a restore, the lost reset and the next true one can open forks of the same number. The holder of the lost one would have counted its peers' flags, and signed.

**Cost.** One more status from each node at a reset, and one hop before the fork block.

**What it does not cover.** An anchor that is started with `--alone` holds no roll call, and one that has never heard of the new set calls the wrong one.

**Tests.** `TestAWipedReaderOfALostResetSignsForNoLowerFork` reads the signing record; the test before it assumed the signature, and so would have gone on failing. `TestNobodySignsForAResetThatNoQuorumHasSaved` and `TestPeersThatSavedAnotherResetDoNotCount` are in the simulator, whose model now checks the rule in every run.

**Tests that changed.** Two scripts needed a signature with no quorum in reach, and now let the statuses through. `TestRunsThatJoinersMissedWaitForNoRecall` let a fifth of all queued payments be late, which depended on where clients had posted and which owners had changed. It failed about one seed in ten with or without this rule. It now demands that every payment in the missed runs is paid. That held on 30 seeds of 30, and on 8 of 30 with `repeatRuns` taken out.
