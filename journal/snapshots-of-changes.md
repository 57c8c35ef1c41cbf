# Snapshots of changes

## The problem

A whole snapshot of 200 million accounts is 9.6 GB. A node kept two and room for a third, and took one only after 1,024 batches. At 100,000 payments a second a restart could then have 100 million payments to execute, after 17 to 19 s of opening. The targets are writes in step with what changed, and a vote within 15 s.

## The options

Only the last was built. The figures for the others are arithmetic, for even traffic at 100,000 a second, which touches every page of the ledger within seconds.

| Option | Why it lost or won |
|---|---|
| Rare whole snapshots, with files of changes between them | It needs two whole copies on disk whenever a new one is written. |
| Segments that are replaced when they have changed | All have always changed, so it writes everything. |
| One file updated in place from a log of changes | Each update rewrites every page, so 9.6 GB in a burst. It also destroys the state that a joiner is reading. |
| **A base that never changes, and files of changes that each restate a 32nd of the pieces** | There is one kind of file, written once, and no bursts. Any kept snapshot can be served. |

A piece is restated by comparing memory with the base's bytes. So accounts that never change cost nothing, and damage to the base is mended on the way.

Two snapshots are no longer two copies. A reviewer pointed out that one missed mark would spoil every node's files alike. So a snapshot that lets history be pruned is first read back and compared with memory, up to 512 MB of it in turn, and is written again if it differs. A start that finds no sound snapshot now fetches one, where it used to refuse.

## Opening

The index took 85 ns an address, since each entry missed the cache and every core read all hashes. It is now built in two passes, the second within the cache. The table's own empty half holds what the first pass files, so that takes no more memory. The tree was hashed by the code for scattered leaves, with a lock for each, and is now hashed in order.
