# Catching up on a nearly full disk can stop a node (open)

**Found by** a tester, a model that had not written the code, on real processes with disks of 16 MiB.

**How it shows.** A follower exited with "no space left" while it saved a fetched snapshot. An archive that was catching up exited so too.

**Cause.** By reading, the follower had [deleted just enough batches](orphans-leave-no-room-for-a-snapshot.md), and other writes took some of that room. Only a start can go on without those batches. The archive's case was not traced.

**Not fixed,** for lack of time. A fix would delete more files and write again.

**Test.** `TestOpenADiskThatFillsWhileCatchingUpStopsTheNode`, for the follower's case only.
