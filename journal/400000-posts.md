# The door, toward 400,000 posts a second

## The problem

One node took about 100,000 nonce payments a second on any number of cores, and under 45,000 orders. The target is 400,000 on 8 cores.

Each payment went by itself from `httpapi` to `history`, the store and the pool, and back through callbacks. Under the pool's lock it waited in turn for the cache misses of three maps, a heap and the ledger. A miss that is waited for costs 230 to 350 ns on these machines, and one that overlaps with others 11 ns. Two fixed bounds stood behind the lock: the pool held 262,144 payments, and a block's sweep visited 65,536 senders.

## The roofline

At the target a payment has 20 µs of processor, of which its signature takes 2 and the rest of the chain 2 more. Any one lock or goroutine has 2.5 µs. The pool touches about 15 cache lines for a payment in each of four stages, which is 0.7 µs if all misses overlap, and 14 µs if none does.

## The result

**The target was missed.** A lone validator, which also owns every sender, took 310,000 to 350,000 a second. [Later work](less-under-the-lock.md) added about a third.

All runs are of `bench/blast/run` on 8 cores, with 4 million wallets and posts of 1,000. They last 11 to 16 s, with no reset, so none counts as a held rate. Each ends by comparing 2,000 accounts with a model.

The only quiet machine lacked AVX-512 IFMA. *Stand-in* marks a build that was patched there to check a quarter of the signatures, which then cost 2.5 to 3.3 µs a payment, against 2.3 with IFMA. The machine with IFMA was shared, at a load average of 20 to 100.

| Thousands a second | Nonces before | Nonces after | Orders before | Orders after |
|---|--:|--:|--:|--:|
| Quiet, stand-in | 119, 128 | 331, 341, 324 | 45, 42 | 328, 311, 351 |
| The same while its host was starved of processors, before the last change | 71 | 125 | 28 | 110 |
| The same, as one of four validators that takes every post | | 361, 322, 278 | | 307, 256, and one run that had not ended after 60 s |
| Quiet, no IFMA, every signature checked, before the last two changes | | 245, 274, 278 | | 236, 265, 279 |

"Before" was offered 130,000 a second, and "after" 400,000. Without IFMA the four workers for posts are the limit, and an offer of 600,000 orders gave 241, 269 and 287, so overload costs nothing there. The cause of the run that did not end is not known.

On the shared machine with IFMA, the old build took 97,000 nonce payments a second. Builds along the way took 300,000 orders a second at a p99 of 1.8 s, and at most 327,000. The same builds fell as low as 165,000 when other work had the cores. The node's memory peaked at 2.4 to 3.4 GB, against 0.8 to 1.1 before.

## What was built

| Change | What it gave |
|---|---|
| Each step of a post takes all of its payments, in stretches. The maps became tables that can be warmed, the line a heap of milliseconds, and the room follows what blocks pay. | 97,000 a second became 200,000 at a p99 of 1.3 s. The pool then took 3.3 µs a payment. |
| Entries and senders are warmed, and allocated before the lock. A search by nonce reads no entry. | 3.3 µs became 3.0, of which 0.3 is outside the lock. |
| The collector's room grows with the heap that it must scan, and a payer's queues are made when needed. | Overloaded with orders: 96,000 became 132,000. |
| The ledger is read and memory warmed before the lock. | No gain was seen by itself, for the next row's reason. |
| A goroutine that has warmed a stretch waits for the lock on its core. One that sleeps wakes on another core, and once one has slept for a millisecond Go's mutex goes from sleeper to sleeper. | With all cores shared, orders gave 165,000, and 89,000 without. On the quiet machine, spinning longer gained nothing while the workers were the limit. In overload the spinning takes a third of the node's processor time. |
| A long queue is swept beside the Ledger lane. | The next block no longer waits for about 1 µs a payment. |
| After a full run an owner cuts on, without a whole beat for each run. | Offered 400,000 orders: 109,000 became 191,000. |
| What drains the pool gets the lock before what fills it. | 191,000 became 224,000, and no post was refused. |
| Cuts run beside hand-overs. | 224,000 became 327,000 in one run, but a later build gave 236,000. |
| The lock has cache lines of its own. | Quiet, stand-in, medians of three: 291,000 became 331,000 for nonces, and 265,000 became 328,000 for orders. |

All but the last row are single runs on the shared machine, where equal builds differed by a third. They show directions, and no more.

## What lost, and wrong guesses

- **Overlapping the misses was expected to be enough.** `BenchmarkABusyDoor` puts all four stages at 1.9 to 2.4 µs on one core, with a ledger that costs nothing. In a node about 2.3 µs are still spent under the lock, and that is the limit now.
- **A room that grew for clients, but no more for owners,** broke `overload-any-order`, which fell from 19,600 to 16,600 a second and did not recover in time. A sweep of a backlog can find several blocks' payments at once, so the room grew on a chain of small batches. A block now counts for at most `max_batch`, and an owner's room is again twice the clients'.
- **Huge pages for Go's heap** gave 209,000 against 172,000 in one run each, with the same profile. They were left out, since they would change every node's memory for a gain within the noise.
- **Sharding the pool by sender** was not built. The room, the rations and the order of age are the whole pool's, and each would need a second form. It is the next step. Before it, a cut could read the standings of its orders outside the lock, which would save about 0.3 µs.
