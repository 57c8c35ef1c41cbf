# One plan for the disk

## The problem

Testers, who are models, showed four ways for a node on a small disk to stall or to lose its ledger. In each, one rule waited for another: a snapshot waited for history that the pause kept from growing, and a mend waited for the room that a spare base needs. The rules lay in nine functions of two packages, so nobody could see that.

## The design

Two pure functions decide everything. No threshold has moved.

- `budget` in `internal/replica/upkeep` turns the free room into what the node gives up, and into a `Room` for the store. Snapshots have the lowest line, so nothing that a node stops can block one.
- `plan` in `internal/payments/store` picks every write of a snapshot, from the `Room` and the files' sizes. Damage comes first. Then comes what frees more than it writes. A node is *stalled* if it would refuse payments even with all final, and then any write will do that fits and frees something.

While no payments commit, a stalled node can't go round in circles, since each step uses up its own reason. A new base leaves no account outside it. A merge leaves nothing stale, and nor do two cycles of ordinary snapshots. Any snapshot leaves no history unsaved. What remains is a base, each changed account once, and the room for the next snapshot, which is [the room that the manual asks for](../docs/storage.md#when-room-runs-short).

One step is still refused: a first base, while the history that it frees is less than the room that it makes the node keep. It would turn a node that votes into one that is full. Such a disk is under the documented size.

## Options

None of the losers was built.

| Problem | Option | Why not |
|---|---|---|
| Piled-up changes | Always a short cycle | Every snapshot of every node would restate more. |
| | Only merge | A ledger that has outgrown its base may have no room for that. Ordinary snapshots always fit. |
| A damaged base, and no room for another | Delete it, and then write | A kill between the two destroys what may be the last ledger. Its manifest is in memory, and is written back in place. |
| | Merge, as before | That needs room for all changes, and a patch only for the damage. |
| A snapshot on offer | Keep its room while it is being fetched | Batches that take that room can go when it is saved, so nothing need be kept. |

## Wrong guesses

One cycle of 32 snapshots was thought to leave nothing stale, and the first test of that failed. A small ledger's cycle lengthens as it grows, which shifts the turns, so some runs are restated twice. A second cycle clears those.

The first sweep of disk sizes failed at its small end. The ledger's files were as small as they could be, and the copy of the anchor's log had taken the room. That log is pruned only after 70 minutes, so the test and the manual now count it apart.

## What remains

A base that is deleted or mostly unreadable can be mended only with room for a whole file. Without that, the node warns and keeps what it has. A restart then goes by the copy, or fetches.

[The testers' leads](leads-disks.md) have their own page.
