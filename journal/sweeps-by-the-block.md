# Sweeps go by the block

## The problem

Four validators on half a core each, with a backlog of 500,000 entries of one payer's lasting orders, spent 20% of their time in the pool's sweep and 12% in the history's. Both judged what waited again for each block. That made proposers late, so rounds failed, and the drafts of those rounds were thrown away.

## The rule

No block costs all that is waiting. `ledger.JudgingCost` gives the unit: a nonce's standing costs 1, a plain order's 4, and a transaction's about 32.

**The pool** is told of each stored batch. A queue that is cheaper to walk than the batch is to look up is still swept whole. Otherwise:

- What entered leaves by its slot or its ID, and is not judged at all.
- Each account that sent or was paid is read again. Two of its held orders are judged, and twice as many for as long as that frees any.
- An order that is held back or passed over is booked: for its date, or at ten intervals that double from 0.1 s. That covers a sponsor's money, a reservation and a conversion.
- The old round goes on, for expiry and crowding, with a share of 80,000 of that unit a second. If the head has moved by batches that the pool was not shown, or the rules or a replay's reservations have changed, one round goes at the old pace.

**The history** judges all pending payments while that fits the block's budget. Otherwise it files them by payer, by expiry and by since. Only an entry from a payer, the time and the floor can close a payment, so it judges the payers that a batch names, eight payments at a turn.

## Other work that grew with what waits

| | Was | Is | On a loaded machine |
|---|---|---|---|
| The outbox | Each beat ranked and sorted it all. | The ranking outlasts the beat, and is made again when beats and hand-overs have earned that. | 60 beats at ten times the backlog read the ledger 15 times as often, and now under twice as often. |
| The offers | On a quiet chain, all that was on its way to an owner stayed offered. | The nearest 16,384 do. | With 200,000 abandoned at each node, hand-overs and offers fell from 11% of the processor to 4%, in one run each. |
| Notices | Each beat visited all that repeat. | Those that have gone leave at their turn. | Not measured. |
| Pruning the kept blocks | Three walks of them all, on the deciding loop, after each snapshot. | Only those that go. | With 500,000 kept, 306 ms became 0.9 ms (`BenchmarkPrune`). |

A profile of 2,500 unanchored blocks in the simulator showed nothing that grows with them.

Some walks remain. The history visits each kept orphan for a final block, and again for the first post after a block. A follower's beat visits its offers, and so does a validator's while no owner can be reached. Each visit is a few nanoseconds of reading, with no judgement.

## The trie

With the sweeps gone, the trie of lasting records was a quarter of the drain. A window's reads now go down it together, so that their cache misses overlap, and a leaf is scanned only as far as the key. In a trie of a million, on a loaded machine, a read fell from 1.8 to 2.3 µs to 0.7 µs, and an edit from 6.2 to 6.5 µs to 5.2 to 5.7 µs. Edits still wait for each miss in turn.

## What each gains

Four validators run two to a core, on a quiet machine with 32 cores of an AMD EPYC. Clients post until the pools refuse them, which leaves 400,000 to 600,000 entries, or up to 870,000 in the two slowest runs of many payers. These are the seconds until 99% have left, in three runs. Each variant had cores of its own, and all of one side ran at once.

| | Seconds | Failed rounds, with the rush's |
|---|---|---|
| One payer's lasting orders, before | 10.6, 10.7, 16.3 | 2, 2, 14 |
| With only the limit on a batch's size | 11.5, 12.0, 12.5 | 2, 3, 3 |
| With only these sweeps | 7.4, 7.4, 10.3 | 1, 7, 1 |
| With all but the trie's change | 6.7, 8.3, 8.7 | 2, 3, 1 |
| **With all** | **6.6, 7.7, 8.3** | 1, 2, 1 |
| 10,000 payers' lasting orders, before | 13.5, 18.5, 22.8 | 2, 10, 16 |
| With all | 8.0, 8.5, 9.0 | 1, 1, 1 |
| Dated transactions, before | 5.6, 6.3, 6.5 | 1, 1, 2 |
| With all | 4.6, 5.6, 6.3 | 1, 1, 1 |
| Plain orders, before | 7.1, 8.7, 9.3 | 1, 1, 10 |
| With all | 8.2, 8.8, 9.4 | 1, 3, 1 |

The trie's gain is within the spread. The pools hold no more than this, so ten times the backlog is measured only by the tests, which count reads.

Plain orders had gained nothing. I had counted a look at one as a nonce's, so the pool still walked them all for a large batch, and its sweep took 23% of the processor. Counting it as 4, and judging none that the batch holds, brought that to 15% on a loaded machine.

A second benchmark, on a like machine, compared the old build with one that has all of the above, and other work on the proposer and on posts:

| Three runs each | Before | After |
|---|---|---|
| Lasting orders drain, in seconds | 11.9, 14.4, 15.4 | **5.5, 5.9, 7.0** |
| Plain orders drain | 10.6, 11.2, 12.1 | 7.5, 8.1, 8.2 |
| `overload-abandoned.toml`: a validator's µs for a payment | 38.0, 38.1, 42.9 | 22.3, 22.9, 24.9 |
| Its worst final wait, in seconds | 0.29, 0.60, 0.66 | 0.23, 0.24, 0.26 |
| `overload-one-sender.toml`: µs for a payment | 27.8, 27.9, 31.3 | 27.0, 27.6, 31.4 |

The new build paid more during the rush, so its backlogs were 454,000 to 501,000 entries, and the old one's 495,000 to 531,000.

Drafts are thrown away only when their round fails, so that waste went with the failed rounds.

## After an overload

These ran once each, with all nodes and the load on four cores of a loaded machine. In `overload-any-order.toml` the old build committed 8,500 a second once the burst had ended, and had not recovered 100 s later. The new one committed 14,500, and recovered in 79 s, where full batches need 70. `overload-followers.toml`, cut to two followers and offered twice what the cores could take, drained 17 s after its load had ended, with one failed round.

## Options

| | Why not |
|---|---|
| Ration the old walks by time | A rough patch drained the backlog in 15 s. But paid orders kept their room for seconds, and an honest order that waited for its date stood behind all the junk. |
| File the history's payments by slot | It would tell of every drop in its own block. But a lead does not show a lasting order's key, so each final batch would be parsed again, and the rules of what closes what would be written twice. Not built. |
| Only the doubling intervals, with no touch | An order that had waited ten minutes for money would wait as long again once that came. Not built. |
