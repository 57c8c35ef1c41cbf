# One array of accounts for all states

## The problem

A node should hold 200 million accounts in 16 GiB, which is 17.2 GB. `BenchmarkSize` showed 16.8 GB at rest, 20.2 GB while a state was lent, and a peak of 21.3 GB. The head and the final state each had all balances, and a lent or saved state copied them once more. The index of addresses grew by being built again whole, and the collector let garbage reach 15% of the heap.

## The options

| Option | Why it lost or won |
|---|---|
| The head as changes over the final state (on paper) | Every read of execution and hashing would search the changes first, on the lane that caps the rate. |
| Leaves that are copied when written (on paper) | One more cache miss for each account, and 256 bytes for each that changes: 1 GB for 2.4 million unanchored payments. |
| The head holds the array, and each other state has hash tables of its differences | Built first. Finalizing 100,000 payments took 11 ms in place of 2, and rolling back 2.4 million took 617 ms in place of 177 (one run each, 4 million accounts). The guess had been 20 ns for each difference, and it was over 50. |
| **The same, with the head's last four batches kept as they are** | The final state usually applies the very deltas that the head did, which just strikes them out. Only older batches reach the tables, on all cores. |

The loser has no patch, since its tables are still there for the older batches.

A difference is a wrapping sum, and not an old value. So no state needs to know where another is, or that it descends from it, and each behaves as a plain copy. The tests compare them with plain copies.

The index is now 64 tables, each of which grows at a load of its own. `BenchmarkIndexGrowth` gave 4, 22 and 213 ms for one table at 4, 20 and 200 million. A start builds the index on all cores. With compare-and-swap on shared tables, opening 20 million took 1.35, 1.39 and 1.53 s. With each core filling its own tables it took 1.30, 1.47 and 1.59 s. The guess that the swaps were the cost was wrong, and the second stayed because it needs no atomic reads.

## What it costs

These are from `BenchmarkSize`, on four cores of a busy shared machine, with evenly spread payments by nonce and a warm disk. Old and new ran alternately, twice at 4 million and three times at 20. At 200 million the old ran once and the new twice, and the first of those had the other way to build the index. No cluster was run at that size.

| Old → new | 4 million | 20 million | 200 million |
|---|---|---|---|
| Live heap after a start, MB | 345 → 282 | 1,692 → 1,388 | 16,814 → 13,615 to 13,721 |
| With 2.4 million unanchored and a state lent | 541 → 485 | 2,164 → 1,715 | 20,196 → 14,021 to 14,122 |
| Building a block of 100,000, ms | 65 to 91 → 87 to 101 | 93 to 135 → 87 to 123 | 251 → 149 to 240 |
| Finalizing it | 2 → 0.4 | 3 → 0.4 | 8 → 0.4 |
| Lending a state | 6 to 11 → 0.2 | 14 to 31 → 0.3 | 5,155 → 1.4 |
| Rolling back 2.4 million | 170 to 216 → 193 to 227 | 227 to 289 → 288 to 338 | 742 → 807 to 1,184 |
| Finalizing 2.4 million | 40 to 63 → 116 | 54 to 77 → 79 to 82 | 168 → 108 to 147 |
| Writing a snapshot, s | 0.24 to 0.50 → 0.32 to 0.44 | 0.7 to 1.0 → 1.1 to 1.2 | 8.4 → 9.8 to 11.5 |
| Opening one | 0.38 to 0.52 → 0.28 to 0.31 | 1.9 to 2.1 → 1.3 to 1.6 | 28 → 17 to 19 |

At 200 million the process peaked at 21.3 GB before and 15.5 GB after, each with the collector set as its node would set it. Up to 0.8 GB of both is the benchmark's own list of nonces. A node also has its table of orders, its pool and its links.

The blocks at 4 million looked slower, so `BenchmarkBlock` ran three more times each. Checking 200,000 payments took 113, 108 and 104 ms before, and 117, 97 and 98 ms after. Checking 3,000 took 5.7, 4.7 and 4.5 ms before, and 6.5, 4.8 and 4.6 ms after.

A snapshot is slower because it is now hashed from the bytes that are written, so that it needs no tree and the final state need not stand still for it.

## What is left

[Snapshots of changes](snapshots-of-changes.md) came next, with a quicker start and fetched states that share the array.

- A read of the final state now searches the deltas of up to four batches. What that costs a post was not timed.
- Each of the two states has its own tree, which is 4 bytes an account.
