# Final in two seconds

## The problem

A commit took 1.3 s at the p99, and `final` took 8 to 9 s. A block waited up to 2 s for a prover's turn. It then paid the quorum's lag behind the anchor twice, because only one notice was out at a time and peers passed none on.

## The design

1. **Three validators prove each block at once.** The 2 s turns and the count of late turns are gone. Timers remain only to repeat a proof.
2. **Nodes push entries and notices** to the peers that name them as sources. A node names four, so 150 validators send at most 1,200 pushes a block, against 45,000 from all to all. Gossip to random peers was not built, since it takes about four hops each way.
3. **A notice that keeps the set needs no Raft round.** One that a deposed leader signs says no more than a committed notice that was never logged.
4. **Any number of those may be out.**
5. **Clients move to the leader,** so that no call is forwarded.

## The review against restores

A roll call asks the sets of the checkpoint and of the highest notice H. The first final block above H was acknowledged by the set of the last final block at or below H, so that set must be one of the two. Unlimited pipelining breaks this when two notices each change the set. So a notice that moves the cursor is agreed through Raft, and none follows it until it is logged. A peer could also push such a notice without the entry before it, so a notice now signs the part of the log that it rests on.

One case is new. A node alone reads the entry of one block, the quorum hands back a higher notice, and the restored anchor logs only that. Waivers and a node's start now accept a block below a checkpoint of its own fork.

The simulator then found an older hole, since backups now mostly end in a proof. If an earlier restore had lost that entry and a reset had followed, the anchor stopped as a second history. Hand-backs now say where each fork was cut.

## The floor

With no time for work or disks, the sites of `calm-day` allow a p99 of 1.13 s to commit. To `final` they allow 1.28 to 1.40 s, depending on the leader's site, and 0.42 to 0.53 s with no least time between blocks. That counts the offer, the wait for a batch, three hops of consensus, the proof, the notice by way of the one prompt node, a quorum's acknowledgements, one Raft round, and the entry's way back.

## What each change gains

**In the simulator,** which has no noise from the machine: 12 validators, three members, hops of 35 to 70 ms, lags of 0 to 4 s, and three seeds of 40 s. Each cell is the median and p99, in seconds, from a block's commit until a node has its entry.

| Changes | A block a second | No least time |
|---|---|---|
| None | 6.98; 9.03 | 6.03; 8.26 |
| 1 alone | 5.06; 7.05 | 5.05; 6.58 |
| 2 alone | 1.36; 2.37 | 1.50; 2.50 |
| 1 and 2 | 0.52; 0.58 | 0.65; 0.83 |
| 1 to 3 | 0.42; 0.47 | 0.56; 0.72 |
| 1 to 4 | 0.42; 0.47 | 0.52; 0.61 |

**On real processes:** the worst final wait, with the p99 to commit in brackets. Two or three runs shared five cores of a machine whose load average was 55 to 80, partly beside a full CI. The old build did not strictly alternate with the new. The noise is larger than the gains of changes 3 to 5, so **the gain of 5 is not established.**

| Changes | `calm-day` | `calm-day-free-interval` |
|---|---|---|
| None | 8.26 (1.50), 9.62 (1.74), 8.26 (1.30), 8.24 (1.31) | 8.80 (0.88), 8.88 (1.06), 8.48 (0.53), 8.97 (0.60) |
| 1 alone | 7.53 (1.50), 6.30 (1.61), 7.78 (1.38), 8.22 (1.29) | 6.60 (1.35), 7.23 (1.06), 6.07 (0.92), 6.63 (0.65) |
| 2 alone | 3.65 (1.62), 3.53 (1.48), 3.71 (1.60), 3.60 (1.52) | 3.59 (1.09), 3.08 (0.98), 3.63 (1.74), 3.12 (0.78) |
| 1 and 2 | 2.31 (1.67), 2.11 (1.48), 1.80 (1.38), 2.21 (1.61), 2.05 (1.46) | 2.16 (1.42), 1.18 (0.62), 1.45 (0.95), 1.45 (0.75) |
| 1 to 3 | 2.23 (1.74), 1.99 (1.47), 5.13 (4.01), 2.55 (1.79) | 1.57 (1.11), 1.15 (0.71), 3.58 (2.78), 2.37 (1.73) |
| 1 to 4 | 1.53 (1.27), 2.38 (1.66), 2.02 (1.53), 1.94 (1.54), 1.85 (1.52) | 0.90 (0.49), 1.40 (0.98), 1.57 (0.95), 1.37 (0.81), 1.29 (0.77) |
| All | 2.31 (1.64), 1.72 (1.43), 1.59 (1.30), 2.16 (1.60) | 1.92 (1.42), 1.18 (0.64), 0.92 (0.55), 1.61 (1.18) |

With four cores to itself, one run of each gave 1.37 and 0.91 s. A validator used 0.09 to 0.11 core on the calm day, before and after. No run had 150 validators.

## What it costs

- **The log doubles,** to 36 MB a day. After a day of `bench/age`, a node holds 4.8 MB and reloads it in 38 ms, a new node reads 3.0 MB, and a wallet's terms are 14.2 KB as before. Summaries bound those, but greater ages were not measured again. The anchor's disk and its backups grow with the log, as they always did. Notices are 100 ms apart at least, which bounds the growth at ten times this.
- **If every validator lags 4 s,** the wait is 9.3 s in one run: the lag once for the notice, and once for the entry. The simulator's group delays each answer to a poll instead, like a round trip of 4 s. There change 4 makes the p99 from a commit worse, 16.3 s against 12.5 s, and against 14.4 s with no change at all, probably because an answer is always on its way when the next news comes.
- **A new leader lacks the proofs that the old one took.** At first a leader answered them at once, even when it was cut off, and one CI run paused for 3.7 s. It now answers after a check that it still leads. In 21 partitions each, the median pause fell from 1.51 to 1.13 s, and the longest from 2.48 to 2.35 s. The 3.7 s did not come again on either build, so its cause was not proved. [A split vote](elections.md) later gave the same pause at the same step.

## Not built

- **Committing the entry beside the notice** would hide the last Raft round. But a new leader could never withdraw that entry, so an absent quorum could block a reset.
- **Syncing the published log later** would save one sync, about 0.5 ms here. A block now takes two at a member, down from three.

## Provers and pushes today

**Three validators prove each block as it commits.** These *provers* are drawn by stake, and a quicker one joins them if all three [cede their turns](../docs/consensus.md#deputies). Each sends the anchor all the unanchored blocks whose batches it has on disk. A prover that is gone or lacks the batches passes its turn on. If all three fail, the next block's proofs cover this block too. If no block follows, new provers are drawn about every second. While fast blocks pile up, the turns come up to a second apart, since each proof is then longer.

Pushes don't go from all nodes to all. Each node asks four peers to push to it: the peer that last brought an entry first, the two that claim the least lag behind the anchor, and one drawn by stake. So one prompt node is enough for the whole set. Entries and notices carry the anchor's signature, so a peer that lies can cost only time. If every node lags, or `anchor.relay` is off, a block waits out the lag, or twice the lag if it needs a notice.
