# The book of orders in a browser

## The problem

The first browser wallet recorded nonces, and not what had been asked for. So it could not know a retry from a new order, `unsettled()` gave a page payments that it had never meant to send, and a paid payment left the record before another tab could show it. The states and rules that mend this are the Go client's, and both run `client/testdata/book.json`. This entry has what a browser changes.

## One text, and a shelf

A `Store` changes one named text in one step, and programs have their own, so that interface stays. Keys must be kept for ever, but a text that held them all would make each payment slower than the last. So the open orders and the last 50 to 100 closed ones share one text, and an older one moves to a text of its own.

That splits "is this key known?" over two reads. Another tab can pay the order and shelve it between them. A counter of shelved orders closes the gap: a new key is recorded only if the counter has not moved.

Each step still costs in proportion to the open orders. Keeping the parsed book while its text is unchanged took 100 payments at once from 6.1 s to 4.5 s, and a signature with 500 open from 109 ms to 94 ms (one run each, on a shared machine, so the first gain is within the spread below). A row for each order would end the growth, but needs a wider `Store`. For the same reason the book compares with 1,000 unknown payments where Go's takes 250,000, and counts the rest as unseen, which holds the order.

The book costs time, mostly because every signature now reads the account afresh and saves more steps. These are medians and ranges of three runs on a quiet machine:

| | Nonces only | The book |
|---|---|---|
| `pay` to `committed` | 540 ms (448 to 544) | 492 ms (488 to 494) |
| `sign` | 6 ms (6 to 7) | 35 ms (31 to 41) |
| `sign` with 500 open | 29 ms (27 to 31) | 75 ms (75 to 97) |
| 100 payments at once | not measured | 5.0 s (4.7 to 6.0) |

## Events without a held connection

A browser has six HTTP/1.1 connections to a node for all its tabs, so six streams left none for a payment. Only the last option was built.

| Option | Against it |
|---|---|
| One tab streams under a Web Lock, and broadcasts | Six addresses still take six streams, and a plain HTTP page has no locks |
| Poll the account's payments | Misses `reverted`, `expired` and `replaced` |
| Visit the stream for 50 ms of quiet, and resume from the last ID a block later | Events come up to a second late, and each visit is a new connection on HTTP/1.1 |

Visits need nothing from other tabs, so the limit is gone for any number of them.

## The clock

Each answer's `Date` header bounds the node's time between the request and the answer. The wallet moves its own time by the least that two nodes demand, so there is no tolerance to tune, and one liar moves nothing.

## What the model found

The model runs the whole client against three fake nodes in place of `fetch`, with true Merkle proofs, a stand-in for Ed25519 and a simulated clock. A seed is 60 calls and faults, and takes about 0.15 s. The first 30 passed, which showed nothing. The next 500 found two faults:

- The correction was kept as an offset from the device's clock. If that jumped two hours between the reading and the signature, the payment's expiry was too far for any node, and nothing could settle it (4 seeds). The bounds are now kept against `performance.now()`.
- A cancel that raced with the order's recording returned it still open. No check caught this: it showed in the tally of answers, as "cancel: recorded" 9 times. It is a check now.

Then 23 errors were planted, one at a time. The 25 default seeds caught 13, and the scripted stories 4 more. The 6 that passed each need a narrow order of events: a rival that is pruned before the next comparison, a reset under a compared nonce, two tabs inside their signers, a store that fails after saving, a payment posted during its own cancel, and the shelf's race. Each now has a story that fails with its error planted.

With two copies of a book, 12 orders in those 500 seeds were paid twice, among 3,084 payments. In each, the first payment was in no block when the second was asked for, or the user had answered "pay" about pruned history. No wallet can see those, and the model allows nothing else.

## The example

The page keeps no state of its own about a payment. It clears its form once the book has the order, and draws its list from the book twice a second. That one rule mends the lost form, the silent outage and the payment that vanished on a reload.

## What the finished client's calls took

| Call | Time |
|---|---|
| `pay`, to `committed`; to `final`; 100 at once to `final` | 0.5 s; 2 s; 5 s |
| `pay` of a key that has paid | 8 ms |
| `sign`; with 500 open orders | 35 ms; 75 ms |
| `balance`, `account`, `receipt` | 5 to 10 ms |
| Checking a `committed` proof with 150 validators; with 1,000 | 50 ms; 330 ms |

The last row keeps the page's thread busy, so run the client in a worker on a large chain. These are medians of three runs in Chromium on an AMD EPYC virtual machine, with four local validators and blocks 0.5 s apart: `go test ./clients/typescript/test -run Timings -timings -v`.
