# Nodes gave up an absent archive after 14 hours, and all at once

**Found by** a tester, a model.

**How it showed.** After 505,000 blocks of one payment each, a validator had kept 958 MB for a stopped archive, with 68 GB free. It then deleted them all.

**Cause.** The hold had a bound of 500,000 blocks, which were six days before blocks came ten times as fast. A node that had pruned past a mark forgot the archive, and so dropped the rest. The other bound counted entries, and not their bytes.

**Fix.** The bounds are bytes on the disk and a share of the machine's memory, and the manual states them. Only the excess goes, and `archive_awaited` warns at half. Kept blocks are still in memory, so a small machine holds no more hours than before.

**Cost.** A retired archive, or a peer that claims to be one, can take an eighth of a node's memory.

**Test.** `TestANodeGivesUpOnlyTheExcessOfWhatAnArchiveLacks` and `TestTheBlocksHeldForAnArchiveGrowWithTheMemory`.
