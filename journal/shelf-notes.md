# The shelf keeps notes by account

## The problem

A node lets go of blocked payments past half a million. It kept a hash of each, [up to a limit](bugs/blocked-payments-past-the-hashes.md), and [nothing of their payees](bugs/shelved-funder.md). Any guard must fit in bounded room, since a hostile old set can certify blocked payments for nothing.

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| Hashes on disk | It moves the limit, and lets a hostile old set fill the disk. Every fresh payment would need a read. |
| A Bloom filter | A hostile old set fills it, and it then keeps everyone's payments out. |
| Hold all other payments past the limit | That breaks the bound on a hostile old set. |
| Notes alone, with no hashes | A note can't tell a copy from a rival. Voters read the shelf again at their own times, so they would refuse honest batches in far smaller fallbacks. |
| Hashes first, and then notes | An account's note harms only that account, and the ledger bounds their number. |

## How notes end

A note joins many payments, so none can be taken out of it. Once a node begins to read the shelf again, its notes *fade*, and what it shelves again gets fresh ones. The fading notes go when the last of their orphans has been read.

A payee's note has the number of the first orphan that pays it. Without that, a payment could wait for a later one which waits for it.

## What it costs

A note and its key take 32 bytes, and about twice that in a map. An account can have three, twice over while they fade. So a hostile old set that gets a payment to each of 200 million accounts through to a node, 32 GB in all, can take over 10 GB of its memory. Among 4 million accounts that is 250 MB. Keys with no account can add up to 1.5 GB for each fork, or twice that while they fade. These figures are by arithmetic.
