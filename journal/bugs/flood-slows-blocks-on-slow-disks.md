# A flood of registrations slows blocks on slow disks (a matter of speed)

**Found by** a tester, a model, while it tried [notices](slow-readers-starve-finality.md). We repeated it on real processes, with the syncs of two validators of four delayed, and 15 registrations a second.

**Cause.** Each page of the anchor's log is synced in the same line as the votes. Pages come only as fast as they are asked for, so that line stays short.

| A sync takes | Blocks in 10 s with no flood | In 30 s of flood | The same, if waiting pages share a sync |
|---|---|---|---|
| 150 ms | 10 | 19; 16, at most 2.6 s apart | 23; 24, at most 1.8 s apart |
| 500 ms | 3 | 2, up to 19 s apart | 3, up to 13 s apart |

At 150 ms no promise is near. At 500 ms the disk can't keep a block a second even at rest, which promise 5 assumes, and sharing syncs does not save it.

**Not changed.** `alternatives/anchor-pages-share-a-sync.patch` has that change and its tests. It gains only speed, and lets entries reach the disk ahead of blocks that were queued before them.
