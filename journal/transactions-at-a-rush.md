# Transactions at a rush

## The problem

Twelve validators of 4 cores and 16 GiB, with 200 million accounts, only just kept up with 100,000 payments a second, half of them transactions. A payment was final after 4 to 7 s. A validator spent 21 µs on each, a client used three of its four cores for a quarter of the steady load, and every validator wrote 10 GB as the rush ended.

The validators' profile was flat. Signatures took 20%, the Ledger lane about as much, the door and the owner's work 21%, and unpacking 8%.

## The roofline

A transaction of one transfer has three entries and 315 bytes of its own, where an order has one entry. So it needs about 42 more blocks of SHA-256, which is 0.5 to 0.9 µs in the lanes, and 640 more bytes on disk. Beside an order's 14.5 µs in a small set, the format alone would allow a ratio of about 1.1. The rest is memory: a parsed transaction takes 1.3 KB in three allocations, which one core writes, two others read, and the collector sweeps.

## What each change gains

`BenchmarkLastPart` takes 20,000 payments from their runs to a stored batch, with no signatures. These figures are for transactions only, among 10 million accounts, on four cores of a busy machine. The builds took turns, and orders ranged from 3.0 to 4.6 µs in all three.

| Build | Bytes a payment | Unpacking, ms | Executing, ms | Finishing, ms | CPU, µs a payment |
|---|---|---|---|---|---|
| Before | 318 | 59, 58, 57 | 54, 48, 53 | 54, 45, 47 | 12.4, 11.6, 12.3 |
| A short form, and parsing 64 at a time | **124** | 59, 59, 49 | 49, 45, 37 | 47, 47, 39 | 11.9, 11.7, 9.8 |
| Hashes and copies off the lane's serial part | 123 | 47, 44, 40 | **32, 28, 24** | 45, 36, 32 | 10.1, 9.1, 8.2 |

- **The short form** leaves out the chain, the root and the total, and names both accounts by their places. Spelling it out at first cost all that the shared lanes had saved, since it hashed each root alone. A mixed load now takes 107 bytes a payment on a link, and took 204. The form names no chain, so on another one it fails by its signature, as a plain payment does. It is part of protocol 8, and earlier builds of that protocol take it for a forgery. None of those was released.
- **The lane** hashed twice for each transaction as it wrote the entries. It now leaves those fields for all cores to fill in with the IDs. It also fetches the next transactions ahead, and the record no longer copies their bytes again. These were not timed apart.

`bench/cost` then ran six validators of four cores at 100,000 a second, with a million accounts, on a quiet machine of 32 cores. The figures are for the validator that took no posts, which still owned a sixth of the senders. The builds, `b56ef720` and `5fd249fd`, took turns.

| Load | CPU before, µs a payment | After | p99 to `final` before, in s | After |
|---|---|---|---|---|
| Orders | 14.6, 14.0, 15.0 | 15.1, 14.6, 14.2 | 0.26, 0.26, 0.27 | 0.27, 0.26, 0.26 |
| Half transactions | 20.6, 18.2, 18.6 | 17.6, 18.1, 18.6 | 1.48, 0.29, 0.29 | 0.28, 0.30, 0.30 |
| Transactions | 26.6, 23.9, 25.0 | 20.8, 20.8, 20.2 | 8.4, 2.6, 6.6 | 1.95, 1.87, 1.75 |

**A transaction costs 1.38 to 1.42 times an order, and the target is 1.25.** It was 1.7 to 1.8, in runs that fell behind. The gain for the mixed load is within the noise, since links cost little on one machine. With only transactions, the new build too committed only 92,000 a second, though its typical wait was 0.26 s. Why was not traced.

## Plain payments and an idle chain

The same script ran the last release and `b93dfdb3` in turn, each at its default pace, with half of the senders paying by orders. The host took a varying share of the machine, mostly from the new build's runs.

| Case | `3a79a525` | With fast blocks |
|---|---|---|
| CPU at 150,000 a second, µs a payment | 13.4, 12.4, 12.8, 12.5 | 14.4, 14.4, 14.4, 14.0 |
| Its p99 to `final`, in s | 1.28, 1.22, 1.25, 1.26 | 0.38, 0.32, 0.31, 0.29 |
| Thousands committed a second, when 250,000 filled the five doors' cores | 152, 204, 179 | 162, 147, 144 |
| An idle validator's cores | 0.018 each time | 0.017 to 0.019 |
| Its writes, in kB a second | 50 to 52 | 47 to 48 |

So both hold 150,000 a second, and an idle chain costs the same. **But a plain payment takes about 13% more CPU, and in overload the median run committed 18% less.** Smaller batches, which share less of the tree and of each check of signatures, are the likely cause. It was not profiled, and 600,000 a second was not run.

## Costs of a large ledger

| Cost | Mend | Evidence |
|---|---|---|
| The base's copy waited for the first served snapshot of changes. The first rush brings that, on every node at once, and some disks then took 0.9 s to store a batch. | A large base is copied as soon as it is written, which for the first is before the chain has traffic. | No node wrote it under load in the later runs. It is moved and no cheaper. |
| A draft that was dropped, as when a round fails, took its 100 MB of marks with it, and the next had to find fresh pages. | Whatever is executed next borrows them. | It was found by reading, and a test shows the allocation. Its time was not measured. |
| A draft is executed again if one of its payments has expired meanwhile. That went 1,024 at a time, on one core, and took 250 ms for 137,000 entries. | It goes in pieces that all cores share. | 3 to 9% less, on cores that were too busy to share anything. |

One validator on four cores held 200 million accounts for 8 minutes, at 50,000 a second with half transactions. That was 24 million payments, which fill the table of orders. **It peaked at 13.9 GiB,** with no limit on its memory, and its home took at most 24.4 GB. It took all the posts itself, and other work shared its cores, so its waits passed 1 s in four spells. Among 150, the worst validator peaked at 15.1 GiB in the backlog of a rush.

## The load and the check

The load read every batch with a transaction as JSON, for its transcript. That took 5% of a validator's CPU, and probably most of a client's, which was not profiled. It now keeps the stored form. On three cores, one of them shared, it then sent the 50,000 a second above with 1.1 cores' time.

The check derived every test wallet to learn that the jobs' payers were none, which was 86% of its CPU among 17 million. It now derives those payers first.

## Among 150

With all of these mends but the two for drafts, 150 validators with only AVX2 committed 75,000 to 85,000 a second in a rush, on 2.1 of their 4 cores. Signatures took 42% of that. From a batch's last part until it was stored took about 0.8 µs an entry, or a seventh of a block's time. Batches swung between 2,000 and 524,000 entries, and the small ones took nearly as long as the large. So the limit is probably in how they are cut, and not in the ledger.

## Worked out, and not built

| Idea | Why not |
|---|---|
| Pace the large writes, or have them yield to a batch's | The Saving lane holds a still meanwhile, which grows with every account that changes, and makes no room on the disk. So a new base under load, which a ledger needs when it has grown by a third, is still written by all nodes at once, at full speed. |
| Copy the base a slice at a time | One file would be vital for hours. |
| Fewer snapshots for restarts, since each reads a 32nd of the base | It saves about 3% of the CPU, and adds up to 3 s to a restart. No block was late for them. |
| Write the transactions' bytes ahead, like the body | About 5 ms of a block of 20,000, and a second hole in a record that a crash must leave safe. |
| One allocation for many parsed transactions | One that waits long would keep all the others. |
