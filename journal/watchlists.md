# One subscription for many addresses

## The problem

An event stream follows one account, and a node had 1,024 of them. Its event IDs are good only at that node. An exchange that gives each customer an address needs a million, and must be able to move to another node with nothing missed.

## The options

| Option | Why it lost or won |
|---|---|
| The client downloads every batch | It needs nothing new, and no node can hide a deposit. But it takes 160 bytes for each payment of the chain, or 0.8 Gbit/s at 600,000 a second. It stays, as `ScanDeposits`, for blocks in doubt. |
| A filter in each request | The node keeps nothing, but a million addresses are megabytes for every page. |
| A list named by the hash of its addresses | Anyone who guessed a list could extend it, and each addition would make a new one. |
| A subscription that the node saves, with its own position | It would be lost with that node. |
| **A list in the node's memory, and the cursor at the client** | The node may forget the list at any time. The cursor is that of account pages, so it holds everywhere. |

Only the last was built. Pages are held calls, not a stream, since a page is what a client saves with its cursor.

The node goes through batches, not through its index, since a million searches would cost more than a batch has payments. It keeps eight bytes of keyed hash for an address, and all subscribers share one such column for each batch.

## An address that is added during a read

The first client read the page again whenever its list had grown meanwhile. An exchange that adds addresses all the time would never have finished a page. Now it reads twice at most, and cuts the second page at the end of the first. Whatever is added during the second reading is paid after that point.

## Figures

`BenchmarkAFullWatchlist`, three runs on a shared machine. Adding 10,000 addresses took 9.9, 7.4 and 8.5 ms, so a million take about a second of the node's time. Against a million addresses, a payment took 33, 52 and 49 ns, which is one miss of the cache. At 600,000 payments a second that is 3% of a core for each subscriber.

A reference has no index, since that would add to every payment's cost in history and in archives. A search goes through the account's own payments.
