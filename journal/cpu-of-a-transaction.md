# The CPU of a transaction, again

## The problem

`bench/cost` gave 14.6 µs for a plain payment and 20.8 for a transaction. The targets are 12.5, and 1.25 times the plain one. [The last entry](transactions-at-a-rush.md) blamed memory. **Both are still missed.**

All times here are from a loaded machine, so they are leads. To cancel its noise, two builds ran as two validators of one chain on the same four cores, and then changed places. A third took the posts, 20,000 to 30,000 a second among a million accounts, in four blocks a second.

## The fixes have cost a little

| CPU beside `1d6938b0`, in each run | Orders | Transactions |
|---|---|---|
| `c1341519` | 13%, 7% and 2% more | 5%, 6% and 3% more |
| With Cost, the new sweeps and this entry's changes | 11%, 7% and 9% more | 7% and 7% more |

Most of the first row is the replica's loop, at 0.5 µs a payment. It makes about as many passes, and every duty takes a little longer, so no one change was found to blame. That cost follows passes and not payments, and should be a smaller share at a high rate. The second row adds 0.26 µs for the sweeps, 0.1 for [the index's filters](receipts-in-two-reads.md), and 0.2 for the collector's marking, whose cause was not found.

## Where a transaction's 17.4 µs went

This validator owned a third of the senders, which one among 150 does not.

| Work | µs |
|---|---|
| Signatures, with IFMA | 3.5 |
| Unpacking and parsing | 2.0 |
| Executing, and writing the entries | 2.3 |
| Hashing the batch and the ledger, and storing | 2.3 |
| The pool, as an owner | 2.3 |
| The loop and the links | 1.8 |
| History | 1.1 |
| The collector | 0.7 |
| All else | 1.4 |

An order took 11.2 µs in such a chain, with the same 3.5 for its signature. **The collector is a twenty-fifth of a transaction, so allocations are not the gap.** It is three entries and a parse in every phase. No line but the signatures has a function worth 0.7 µs.

On one of 150 machines with only AVX2, at 20,000 a second, a payment took 37 µs. Signatures of payments took about 11, the loop 5, the API 3.4, and votes' signatures 2.5.

## What each change gains

**A validator that is behind had a real gap.** It executes fetched batches, where a transaction cost 4.5 times an order. It parsed them all, and then made each handle and hashed each binding alone on the Ledger lane, long after they had left the cache. Now each core takes a stretch of 512 from its bytes to its accounts, and checks the bindings in lanes. The transactions' own hashes are checked in lanes too, beside the body's.

| `BenchmarkFetched`, 20,000 a batch, in turns | `c1341519` | Now |
|---|---|---|
| A transaction's CPU, in µs | 8.0, 8.0, 8.5 | 7.0, 6.7, 7.3 |
| A batch of them, in ms | 161, 146, 160 | 125, 118, 137 |
| An order's CPU, in µs | 1.8, 1.7, 1.8 | 1.9, 1.6, 1.9 |

The other two gains are shares of a profile, and were not timed apart. The index hashed each posting to learn its account, which took 0.27 µs. The door judged a posted transaction against the head twice before the pool did, and now does so once, which saves about 0.6 µs at the node that takes it.

## What did not pay

| Idea | Result |
|---|---|
| A build guided by these profiles, with `-pgo` | It took 5% more for transactions and 7% more for orders, in one run each. It would also compile every package twice. |
| One allocation for a transaction and its handle, and no second hash of a short form's step | Each is about 0.1 µs by the profile. They were not built. |
