# A batch's limit

**Problem.** Each height began again from `max_batch`, and only its own failed rounds lowered that. In a backlog on slow machines the first batch missed its round, a tiny one committed, and the next height tried the whole backlog again. [The card day](the-card-day.md) lost 19 s so.

## The rule

**A batch holds no more than its proposer and a quorum say that they can execute in 0.7 s,** or in a block interval if that is longer. Each node times its Ledger lane's jobs, and puts the speed in its status. `Streamer.Limit` alone gives the limit, and has the halving after failed rounds too.

| Danger | Why it does not follow |
|---|---|
| A proposer fails its round on purpose | That halves the next round's batch, as before, and no later height's. |
| It sends a batch that is costly for its size | The next batch is smaller, and its time restores the speed. |
| Liars say that they are slow | The quorum is then made of others. Liars that it needs could stop the chain anyway, and the floor is 1,024. |
| Liars say that they are quick, and then don't vote | Slower validators are needed, and rounds may fail. The halving still applies. |
| Links or disks are slow | Only the lane's own time counts, less two of the disk's latest syncs. |
| Small batches are mostly overhead | Work of under 150 ms can only raise the speed. A node that has never worked so long names none. |

A lost site changes the quorum, and so the limit, as soon as it is silent. No round has to fail first.

## The options

| Option | Outcome |
|---|---|
| Halve after each round that fails with its proposal seen | Not built. In a real rush 51 of 54 failed rounds had no proposal. |
| Follow the time that heights take, from what committed after a failed round ([patch](alternatives/limit-by-height-time.patch)) | It did as well in the simulator, with 13.7 to 14.9 s below. But a proposer can shrink it by failing, and links that take 0.6 s a height hold it at its floor. |
| **The validators' own speeds** | Chosen. It adds a few bytes to a status, which earlier releases ignore. They count as quick. |

## What it gains by itself

One simulated validator of ten is 6.6 s of work behind when a lost site makes it necessary. These are p99s to a commit, for five seeds.

| Before | With the limit |
|---|---|
| Unpaid, 17.7 s, unpaid, 15.8 s, 14.1 s | 14.1, 14.5, 14.0, 13.7, 14.9 s |

The rest is the work that it owes, which no rule for size can shorten.

On a loaded machine, four validators of half a core each drained nine tenths of 500,000 entries in 17 s with the limit alone, and no round failed in the last 11 s of that. With the pool's cheaper sweeps too, 436,000, 480,000 and 445,000 drained in 5.0, 5.5 and 6.3 s, with one failed round each.

## At the peak

`bench/cost 260000` overloads the five validators that take the posts. On a quiet machine `c1341519` committed 193, 187 and 206 thousand a second. A build with the limit, and with many other changes, committed 172, 183 and 174, for the same CPU a payment. The limit can bind there, since posts that fill a node's cores slow its Ledger lane too. But it is probably not what cost that tenth. On a loaded machine, overloaded validators of one core committed 47 and 45 thousand a second with it, and 37 and 33 with only it switched off. The cause was not found.
