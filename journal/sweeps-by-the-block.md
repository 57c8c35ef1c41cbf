# Sweeps go by the block

## The problem

Four validators on half a core each, with a backlog of 500,000 entries of one payer's lasting orders, spent 20% of their time in the pool's sweep and 12% in the history's. Both judged what waited again for each block. That made proposers late, so rounds failed, and the drafts of those rounds were thrown away.

## The rule

No block costs all that is waiting. `ledger.JudgingCost` gives the unit: a transaction's standing costs about 32 plain payments'.

**The pool** is told of each stored batch. A queue that is cheaper to walk than the batch is to look up is still swept whole. Otherwise:

- What entered leaves by its slot or its ID, and a transaction that entered is not judged at all.
- Each account that sent or was paid is read again. Two of its held orders are judged, and twice as many for as long as that frees any.
- An order that is held back or passed over is booked: for its date, or at ten intervals that double from 0.1 s. That covers a sponsor's money, a reservation and a conversion.
- The old round goes on, for expiry and crowding, with a share of 80,000 plain looks a second. If the head has moved by batches that the pool was not shown, one round goes at the old pace.

**The history** judges all pending payments while that fits the block's budget. Otherwise it files them by payer, by expiry and by since. Only an entry from a payer, the time and the floor can close a payment, so it judges the payers that a batch names, eight payments at a turn.

## Options

| | Why not |
|---|---|
| Ration the old walks by time | A rough patch drained the backlog in 15 s. But paid orders kept their room for seconds, and an honest order that waited for its date stood behind all the junk. |
| File the history's payments by slot | It would tell of every drop in its own block. But a lead does not show a lasting order's key, so each final batch would be parsed again, and the rules of what closes what would be written twice. Not built. |
| Only the doubling intervals, with no touch | An order that had waited ten minutes for money would wait as long again once that came. Not built. |
