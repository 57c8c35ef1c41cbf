# After a rush

**Problem.** A rush leaves the slowest validators seconds of work behind. If a site is then lost, the quorum needs them, and nothing commits until they have caught up. That cost [the card day](the-card-day.md) 20 s. [A limit on batches](a-batchs-limit.md) can't shorten work that is already owed.

## What a laggard spent its time on

A starved validator of four, with only AVX2 and half of its load in transactions, spent 38% of its time on signatures, 25% on the Ledger lane, 16% as an owner (which includes some of those signatures) and 5% unpacking. It checked each run as it came, for batches that would be final long before it reached them. It also stayed an owner and a proposer for 2.5 s after it fell behind.

## The rule

**A validator executes a batch before it checks the signatures, if that batch is final and a later one has committed.** While the next batch is such a one, it checks no runs at all. So a validator that can execute at the rush's rate stays about as far behind as finality is.

- It drafts the batch from the runs that it already has, so nothing more crosses a link. Unchecked payments stay within that draft, which may save only the anchored batch. That batch's ID covers every signature's bytes.
- It makes the checks up later, a lot at a time, when it is level and the others are a quorum without it. A forgery stops it for good. [The debt survives a restart,](bugs/a-restart-forgave-a-forgery.md) and pruning waits for it.
- One that has worked on committed batches for a whole second, and still lacks three, says at once that it is slow.

### Why final, and not merely committed

A commit shows that over a third of honest stake has checked the batch, but only while under a third lies. The promises also hold when a whole old set is hostile, as long as it anchors nothing. A validator that had trusted such a set's commit would vouch for a forged payment in the carry. A final batch can't be undone whatever a check finds, and a node that skips to a snapshot already trusts it more. Followers put nothing off, so somebody still sees a lying quorum's theft at once.

The price is that nothing is gained while the anchor is down, or proofs are held.

## The rival: pacing the rush

[That design](alternatives/pace-a-rush.patch) slows the chain to a third of the measured speed of any voter that trails by 0.7 s. Nobody can tell a liar from a laggard, so it never goes below a fixed part of the quorum's speed, and one liar can always hold it there.

These are p99s to a commit in the simulator, in seconds, for each seed. One validator of ten can do half of a rush's rate, and a site is lost a second after that rush.

| Design | In the rush | After the loss |
|---|---|---|
| Only the limit on batches, with proofs held so that nothing hastens | | 8.7 |
| Pacing, down to a tenth of the quorum's speed | 9.6, 9.5, 8.6 | 12.4, 9.5, 8.6 |
| Pacing, down to a 24th, as in the patch | 9.1, 10.4, 10.2 | 12.8, 11.1, 10.7 |
| Final batches first | 0.5, 0.5, 0.5 | 2.0, 2.0, 2.1 |
| Both, with the patch's pacing | 1.8, 5.3, 2.0 | 4.4, 5.1, 4.2 |
| **Final batches first, and slow after a second** | **0.5, 0.5, 0.5** | **1.2, 1.5, 1.6** |

**Pacing only moves the debt from the laggard to the clients.** The same payments must still pass through the slowest machine at their full cost, and now every rush waits for it, whether a site is lost or not.

Among 36 simulated validators, of which the slowest take four times as long as the quickest, the wait after the loss was 12.0 and 8.0 s before any of this work. It is now 1.7 to 1.9 s in six seeds.

### On real processes

`bench/laggard` ran on a quiet machine with only AVX2 in use, at 2,000 payments a second with a rush of 20,000 for 12 s. These are p99s to a commit, in the rush and after the loss, in seconds. "Never" is unpaid 15 s after the load.

| Busy loops beside the laggard | `c1341519` | All but the hastening | That, with pacing | All |
|---|---|---|---|---|
| 5 | Never, never | 12.4, 9.8 | Never, never | 17.1, 14.5 |
| | Never, never | 13.8, 10.8 | 13.0, 10.3 | 10.2, 8.1 |
| | 2.0, 7.1 | 1.7, 18.0 | 11.1, 8.6 | **1.3, 0.9** |
| 8 | Never, never | Never, never | Never, never | Never, never |
| | Never, never | Never, never | 20.4, 18.5 | 18.4, 15.3 |
| | Never, never | 3.9, never | 15.5, 14.8 | 1.1, 18.2 |

**The rate was badly chosen, so this table shows little.** In the first two rounds the rush itself waited 10 s or more with every build, most likely because the two nodes that take the posts were overloaded. Only the third round tests a laggard. With eight loops even the hastening does not help enough.

On a loaded machine, with a rush of 11,000 that the other nodes could take and seven loops, the hastening alone cut the wait after the loss from 21.2 and 22.3 s to 2.0 and 0.9.

## Why a rush itself waits

The median node is idle because it sets no pace. A height waits for one proposer, and then for the slowest of a quorum, and each of those works on under two cores. The logs of 150 machines of 2 cores, at 20,000 a second, showed three kinds of slow height. They were read at that rate only.

| Seen | Cost | Mend |
|---|---|---|
| A proposer that was three batches behind passed its turn on with an idle block, and the next batch waited a second. | 2.2 s, and then a batch of seven times the usual size | [That second was a bug.](bugs/a-second-lost-after-an-idle-block.md) A node that blocks outrun now also stands aside sooner. |
| A proposer had not checked the waiting runs, and named 2 to 7 of about 200. That was one height in 50. | One block, and then a double batch | None. [Waiting for what a quorum has checked](alternatives/proposer-waits-for-confirmed-runs.patch) moved six simulated rushes' p99s from 0.75–1.29 s to 0.75–1.31, so it was left out. |
| A slow proposer executed a large batch after the quorum had. | Up to 0.3 s | Its own speed now limits its batch, though only to 0.7 s. |

Deputies would spare the chain slow proposers, but they stop once blocks take 312 ms, which a rush's do.

## Not built

| Idea | Why not |
|---|---|
| A laggard votes for what over a third of the stake has prevoted, without executing it | No laggard would ever hold a block up. But a committed batch might then have a single honest holder. |
| A stalled proposer gives its turn up after a quarter of a second | Liars could send a large batch late to the next honest proposers, and so draw again. A calm run's one stall of 0.5 s also came within the proposer's cut, after its turn had begun. |
