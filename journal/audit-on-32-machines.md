# The audit that failed on 32 machines

**Problem.** The last audit on separate machines failed: node 4 was down at the end, and missing from the survey. Its log said that `key.toml` had no version and a seed that did not match.

**Cause.** The fault script restored that node's home with `cp -a` and no `sync`, and cut every node's power 43 s later. A review that was given the logs and the source agreed. The node opens its key only to read it, and an empty file gives exactly those two lines, while a zeroed or half-written one does not. Between the restore and the cut the node had seen that its signing record was old, caught up in 1.2 s, and voted for 30 heights. The record holds 117 of those signatures, and none breaks a rule.

| Option | Verdict |
|---|---|
| Run it again with the `sync` | The right one. The machines could not be kept for it, so it was [done later](auditing-the-final-code.md#the-run-on-separate-machines). |
| `audit check -gone 4` | Passes, but is weaker: it skips that node's last status and its survey. |
| The same timetable on 32 local nodes, with kills for power cuts and no partitions | Passed with nobody named as gone. The page cache survives a kill, so it says nothing of syncs. |
| Have the node sync its whole home at start | Not built. It would protect an operator who copies a home and loses power within the minute, but only from the start on, and a change to the node needs a new audit. |

The manual told operators to move a home and never said to sync it. It does now.

## The runs

| Nodes of commit | Where | Passed with |
|---|---|---|
| `d0b5258` | One machine, three seeds | 34 resets and 78,172 payments rolled back, in all |
| `d0b5258` | One machine, 32 nodes, no partitions | 16 resets and 122,012 payments rolled back |
| `d0b5258` | 32 separate machines, with one named as gone | 11 resets and 117,532 payments rolled back |

No run revoked a receipt. The 32 machines had four real partitions, one of them one-way, a pause, two wiped disks, a restored one, and power cuts: of single nodes, of the anchor, and three times of every node at once. That record fails without `-gone`. The restored home had been copied without a `sync`, so a later power cut emptied its key file, and that node is missing from the final survey. So that run did not test a synced restore followed by a power cut. Three of that run's resets had the 30 s of quorum that promise 5 needs.
