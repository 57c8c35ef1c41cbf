# After a partition, an archive skipped at the word of the first peer to link

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** An archive was cut off for 135 s, and a pruned validator linked 4 s before three that kept everything. It installed a snapshot at once, and lacked 271 blocks.

**Cause.** Its two minutes of patience ran while there was nobody to ask.

**Fix.** They run only while a peer is heard. If it jumps all the same, it now fills the gap from peers that link later ([emptied-archive-node-skips-blocks](emptied-archive-node-skips-blocks.md)).

**Cost.** After a partition, an archive that hears only pruned peers waits two minutes more.

**Test.** `TestAnArchiveSpendsNoPatienceWhileItHearsNobody`.
