# A node with 33 GB free deleted a few hundred blocks that an archive lacked

**Found by** CI, where `TestAnArchiveMissesNothingInAnOutageLongerThanItsPeersRetain` failed under the race detector.

**How it showed.** The archive came back, and lacked 476 blocks for good.

**Cause.** A node held history for an archive only while an eighth of its disk stayed free, whatever had filled the rest. CI's disk of 270 GB had 33.77 GB free, and an eighth is 33.82 GB. So on any disk that was 88% full, a node held nothing at all.

**A wrong guess.** It looked like a race on a busy machine. But the test failed on a volume of that size with 33 GB free, with 478 blocks missing, and passed beside it with 40 GB.

**Fix.** The reserve is one margin, at most 512 MiB, above the room at which the node would shed and two whole snapshots. The hold also covers blocks that end at the very batch that the archive has reached, which was found by reading.

**Cost.** A false archive can use more of a large disk's spare room, though still at most 45 GB.

**Tests.** `TestAnArchiveIsWaitedForWhileTheNodeHasItsOwnRoom`, which failed first, and `TestAGuestThatClaimsToBeAnArchiveCostsNoNodeItsRoom`. The test that failed is unchanged.
