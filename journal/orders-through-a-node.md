# An order's way through a node

The ledger's rule makes an order pay once. This entry is about all that is around the rule: the pool, the fallback, history and the API.

## The pool

**The problem.** The pool was built on nonces. A sender's payments are a chain, one that waits holds up the rest, and a cancel must chase every copy with notices. Orders need none of that, but they need the rest: the rooms, the pace of hand-overs, the patience with owners, and the two rations.

| Option | Why not, or why |
|---|---|
| A second pool for orders | It would repeat the pace and the patience, which took many fixes, and two pools would have to share the rations fairly. Not built. |
| Give each order a made-up nonce | That brings the gaps back. Not built. |
| The same entries and lines, with their own queues | Chosen. A payer stands in the existing lines once for each of four queues, so orders and nonce payments take turns by age with no new rule. |

An order's count among its payer's waiting ones stands in for a nonce's distance, in refusals and in the pace.

**Many owners.** The first idea was to scatter a payer's orders once many wait at a node. But twenty workers post one order to different nodes, which would then choose different owners, and each owner would spread it. So the choice depends only on the ledger: whether the balance covers 4,096 such orders. That number is a guess, and no other was tried.

**Waste.** One stop, for one fee, makes all of a payer's orders in runs worthless after every node has checked them. The guard for nonce payments is reused in kind, but kept apart, so that an honest stop does not slow nonce payments.

**A wrong guess.** Overdrafts at a silent owner were parked behind their payer's older orders, as nonce payments are behind their head. But the older one may be an order that this node will never move. One overdraft of each payer now goes on regardless. We found that while reading a seed that had failed for another cause: its workers sent over ten times what batches of two could take, and blocks were nearly full to the end. The workers are now bounded by the batch size.

A seed with a coalition showed that a payment can outlive the one that stands in for it: a stop dated a few seconds ahead is still good after an earlier stop has entered. The pool then lost it without ending its client's wait. It now counts such a payment as given up.

## The fallback

An owed nonce payment can lose only to a rival for its nonce. An owed order can also lose to a stop, an owed stop can be passed by a row, and a key that has never paid can go either way. Voters now refuse a batch in which a payment passes an owed one that it clashes with. Only owed payments that could enter count, or one that is blocked for an hour would hold up a stop for an hour.

## History

The ledger refuses a payment that has paid in the same words as one that has lost. So a refusal never makes a payment `dropped`. That takes a rival's inclusion, history with no gap since the payment's since, or the table's proof. Unbroken history is tried before the table, so that posting a stopped payroll again costs no proof for each row.

The index gains one slot for each order, in the table that has the IDs. Old files have no orders, so they stay good.

## The API

With receipts alone, a worker whose signing lost would wait for `dropped`, read the reason, find the winner, and fetch its proof: four calls, and no answer before finality. `POST /v1/orders` waits on the order instead, and returns the proof with the outcome.

## What it costs

`BenchmarkThroughAnOwner` times an owner's pool for one payment: taking it, cutting it and dropping it. These are nanoseconds, in five alternating runs on two cores of a shared machine, with the old pool at `10d83d2`.

| | 2 payers | 4,096 payers |
|---|---|---|
| Nonce payment, before | 1,240, 1,089, 1,089, 1,288, 1,157 | 862, 782, 907, 1,122, 744 |
| Nonce payment, after | 1,325, 1,053, 1,459, 1,121, 1,147 | 814, 795, 965, 1,157, 911 |
| Order | 2,013, 1,972, 2,478, 2,362, 2,107 | 2,550, 2,553, 2,367, 3,034, 2,511 |

So an order costs its owner two to three times what a nonce payment does. It has not been profiled. The likely causes are the map of slots, the list element, and asking the table four times. The fallback also lacks its short cut for orders, and lines them up afresh for each block.
