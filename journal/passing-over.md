# Passing over silent and slow validators

**The problem.** In `bad-day-slow-disks`, 30% of the stake takes 1 s for each sync. Those nodes stay linked and in step by their statuses, so each of their turns failed anew after 1.2 s, and one run took 13 s to commit some payments. In `bad-day-site-lost`, a dead validator counted as present for 2.5 s, and kept its senders for 2 s more.

**The choice.** A node times the jobs of its Durable lane, and says `slow` in its status. A validator that misses one heartbeat is silent. While the rest are a quorum, all pass over the turns and the ownership of either. Turns and headers don't change: only the time of a nil vote does, and where a payment is sent.

**Figures.** The simulator has 12 validators, and the fault strikes the next proposers, as many as the quorum can spare. So every seed is a worst draw. Each figure is the worst second's p99 to commit, over 10 seeds on a quiet chain and 10 on a busy one.

| Fault | Before | After |
|---|---|---|
| 1 s for each sync | 4.3 to 8.2 s | 1.9 to 3.9 s |
| Silence | 3.5 to 5.4 s | 2.5 to 3.3 s |

On real processes, the worst p99 to final was 3.02 and 2.79 s in two runs of `bad-day-slow-disks`, and 2.59 and 2.98 s in two of `bad-day-site-lost`. One earlier run of each, before this change, gave 4.21 and 3.70 s. The machine was shared and busy, and old and new were not run alternately.

**Each step.** These were measured on the way, with other seeds and a longer fault, so they compare only within a row.

| Step | Result |
|---|---|
| Passing over slow proposers, and giving slow owners nothing new (8 seeds) | 4.3 to 8.3 s became 3.5 to 4.1 s. |
| Saying `slow` after 0.75 s, with a wake-up for it, and not after 1 s or more | 2.1 to 3.7 s |
| A slow node's hand-overs keep pace with blocks, and not with its ledger (40 and 50 busy seeds) | The worst went from 7.8 to 4.1 s. The simulated clients began to avoid nodes that are not ready in the same step. |

**A wrong guess.** We took the long waits on a busy chain for slow owners', and had their payments leave at once. That did not help. The trace showed blocks a third short from the ninth second on: a slow node's ledger had stopped following, so nothing renewed its allowance of hand-overs, and it sat on its clients' payments.

**Options that lost.**

- [The awaited proposer speaks every 0.2 s](alternatives/proposer-heartbeats.patch), and voters give up after 0.8 s of silence. That should find a single dead proposer before its block is due. But each further dead one needs 0.4 s of grace, and a lost site gave 2.3 to 4.2 s in 8 seeds. It also costs messages on every calm block, and a round for each short stall.
- Proposing with no sync was not built. The signing record is what keeps a restarted proposer from signing twice, and the slow node would still be late with its ledger.

**What is left.** A node learns that its disk is slow only when it next writes, so the onset can cost two turns. A slow node falls behind, because it syncs four times for each block, and stops answering clients once it is eight blocks behind.

## Slow cores

A validator whose cores could not keep up still said that it was able. Its turns came late, and its senders waited 2 s for another owner. It now says `slow` once committed batches have kept waiting half a second for its cores, through 2 s. It stays so for as long again, since it may catch up by a snapshot and fall behind at once. A shorter test would excuse many nodes after one large batch, and the copies of their senders' payments would add to the overload.

One of 12 simulated validators was slowed, on machines that were otherwise about half full. Each figure is the worst p99 to commit in four spans of 10 s, for each of four seeds. With none slow it is 1.5 s.

| Its cores take | Before | After |
|---|---|---|
| 1.65 times as long | Not run | 1.5, 1.5, 1.5, 2.4 s |
| 1.8 times | 3.3, 1.5, 1.5, 3.8 s | 1.5, 1.5, 1.5, 1.8 s |
| 2.5 times | 3.1, 3.1, 3.1, 2.1 s | 1.5 s in all |
| 5 times | 3.3, 3.2, 3.1, 3.2 s | 1.6, 1.5, 1.5, 1.5 s |

A validator that only just keeps up is not passed over, and can cost its senders one block. Among seven validators that gave 2.4 s, against 2.6 before. Counting a relapse within 30 s as the same spell changed nothing there.

## A sender that stayed behind

On a quiet chain, one wallet posted 100 payments a second, with every twentieth 2.5 s late. A single one that was 6 s late took the median wait from 3.1 to 6.1 s for good. The owner held the overdue payments and proposers the younger ones, and each had gaps that only the other could close. Now all of a sender's payments go to its owner too while any overdue one waits, and the median returns to 3.1 or 3.2 s.
