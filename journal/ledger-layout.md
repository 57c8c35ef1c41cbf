# The ledger's layout in memory and on disk

**Problem.** A validator has 600 MB for two states of 4 million accounts and all else. Two separate copies of
addresses, table, balances and tree come to about 490 MB. Readers must not wait behind a replay, and a
proposal that never commits must be cheap to forget.

Figures are from the benchmarks in `internal/books`, on two cores of a busy shared machine, with uniformly
random payments. Options marked *on paper* were not built.

## Two states, one list of addresses

The final state owns the addresses and their hash table, and only appends. The head reads a prefix of them,
and keeps the accounts opened since in a small table of its own. Heap: 343 MB at 4 million, 3,371 MB at 40.

- *One table that the head appends to and a reset truncates (on paper).* It breaks when the final state takes
  a branch that the head is not on: both then need the same index for different addresses.
- *A copy-on-write tree (on paper).* Rollback is a pointer swap, but each batch leaves megabytes of garbage,
  and the collector has half a million nodes to trace.

Arrays are paged, so growth copies nothing. A larger table is built aside on the Final lane. Growing from 4 to
7 million accounts, the worst `Build` took 26 ms and the worst read 4 ms; the one `Finalize` that rebuilt
the table took 274 ms. The table's hash is keyed at random, and no result depends on its order.

## Execute aside, apply later

Executing a batch gives a change and the tree nodes that it would alter, and touches nothing. Applying it
takes 0.6 ms, so readers need only a short lock and always see the state after a whole batch. The final
state reuses the change (0.3 ms a batch, against 1.6 ms to read and execute it) and hashes nothing until a
snapshot or a proof needs it.

## Speed: the aim was missed

These figures are from before [hashing in lanes and drafts](ledger-speed.md).

The aim for checking a batch was 8 ms for 3,000 payments and 60 ms for 30,000. It takes 11 to 13 ms and 69
to 85 ms, with the sync. Before the tree was tuned, a memory-backed folder gave 12 to 13 ms, so the disk is
not the cause. The estimate had assumed 110 ns for an inner node; the profile shows about 170 ns, and a
batch of 3,000 changes about 38,000 of them.

| Tried | Before | After | Kept |
|---|---|---|---|
| Read the siblings in a loop of their own, in place of gathering pairs in a loop with branches | 12.6, 12.8 ms | 11.6, 11.6 ms | yes |
| `Build` hashes the payments beside the ledger, 3,000 | 15.7, 15.9 ms | 14.3, 14.6 ms | yes |
| The same, 30,000 | 103, 111 ms | 82, 91 ms | yes |

The first guess, that copying pairs into a buffer would overlap the cache misses, was wrong: that loop still
held a quarter of the time spent hashing. Four children a node would save about 3 ms of CPU a batch (on paper).
It would need a second kind of Merkle path in every client, for about 1% of the time from proposal to commit.

## Disk

**A torn tail or damage?** A checksum can't say which. Cutting at the first bad record would silently drop
synced batches after one flipped byte. Each log file's header holds a length known to be synced, written
after the sync, so it is never ahead of the truth. A bad record before it is an error. Looking ahead for a
later good record was rejected, because a payer chooses bytes in the log and could imitate one.

**One payment at a time.** A checksum for each eight payments lets a receipt be read in 2.7 µs, without the
batch's 483 KB.

**Snapshots and votes share a disk.** Twelve writers of 192 MB each ran on ext4, beside a 200-byte append and
sync every 5 ms. Three runs of each:

| Snapshots synced | Worst small sync | Median small sync | All twelve done in |
|---|---|---|---|
| Once, at the end | 210, 238, 250 ms | 0.6 to 1.4 ms | 0.52 to 0.56 s |
| Every 2 MiB (kept) | 10, 13, 16 ms | 2.9 to 3.8 ms | 0.7 to 1.4 s |

## Can the tests fail?

Thirteen checks were removed one at a time, among them the nonce check, the batch's sync and the snapshot's
root check. Twelve were caught. The survivor kept stale hashes when a reset gave an index to a different
address with the same balance, which random traffic never produced. It now has its own test.
