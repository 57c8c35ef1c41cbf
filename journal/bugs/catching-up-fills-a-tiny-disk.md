# Catching up on a nearly full disk stopped a node

**Found by** a tester, a model that had not written the code, on real processes with disks of 16 MiB.

**How it showed.** A follower exited with "no space left" while it saved a fetched snapshot. An archive that was catching up exited so too.

**Causes.** A node that was not yet full stored a whole run of fetched batches, about 8 MB, whatever room it had. With 3.7 MB free and 50,000 payments to fetch, an archive and a follower each exited at the first try. The tester's script ended an archive the same way, twice.

The tester's follower had [deleted just enough batches](orphans-leave-no-room-for-a-snapshot.md) by its last measure of the disk. By its files, fetched batches had probably taken room since.

**Fix.** A run ends with the batch that makes the disk full. In the same case the follower then skipped to a snapshot, and the archive waited and caught up once it had room. If a snapshot does not fit after a deletion, the node deletes all the other settled files and writes it again.

In four runs of the tester's script no node exited. One caught up. Three had less room than a snapshot needs, and stayed behind as full nodes do.

**Cost.** More syncs on a nearly full disk. The second deletion may take more history than it must.

**Tests.** `TestARunOfBatchesEndsWhereTheDiskIsFull` and `TestASnapshotWhoseRoomIsTakenMakesMore`.

## If the second write fails too

The node stopped then, as it did for any write that found no room. Reserving the snapshot's room before the download was considered, and not built: here the room exists only after a deletion that needs the whole snapshot, and the next write of any other file would stop the node all the same.

A node now starts afresh inside its process after any such write. A start forgets the deleted batches, deletes what else it can, and waits for room. The cost is that of a restart, and the snapshot is fetched again.

**Tests.** `TestANodeWhoseRoomIsTakenGoesOnOnceThereIsRoom` and `TestAStartGoesOnFromASnapshotThatFoundNoRoomAfterAllDeletions`.
