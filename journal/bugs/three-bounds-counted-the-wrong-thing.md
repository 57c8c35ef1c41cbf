# Three more bounds counted the wrong thing

**Found by** a tester, a model, as leads, and by a model that read the code. None was seen to stop a node.

| What | Cause | Fix | Test |
|---|---|---|---|
| A node's kept blocks could outgrow its memory. | `retain` counts only the disk, at 4 KiB a block or more. A quiet chain makes 860,000 blocks a day, which take over 1 KB of memory each, so `retain` of 100 GB would come to about 30 GB. | A node keeps at most one block for each 4 KiB of its machine's memory. | `TestANodeRetainsNoMoreBlocksThanItsMemoryHolds` |
| Each proof in a carry walked the whole carry, so a statement's time grew with its square. | The headers were gathered from the tip down, and only then cut to the few that were asked for. | The proofs that lead to one tip share a walk. | `TestTheProofsOfALongCarryShareOneWalk` |
| A long proof of records could never pass a slow link. | An answer may have 64 MB, and each try got the same ten patiences. | Both libraries double a node's time whenever its answer was still arriving, as the feed does. | `TestALongAnswerGetsMoreTimeOnASlowLink`, and its like in `TestLongAnswersAndSlowLinks` |

**Cost.** A machine with under 2 GiB keeps less history than the default `retain` says, for an archive too.
