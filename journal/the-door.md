# The door: many wallets, one payment each

## The problem

The API was built and measured for gateways. Real wallets each connect, post one payment in JSON and wait. Four things went wrong.

- 8,192 wallets that left their connections idle shut all others out for two minutes. Each source had one, so nobody "held most".
- Only 4,096 could wait, and every change of the chain woke every one.
- A payment with its receipt cost the node 350 to 450 µs, against a target of 150.
- A sender with no account was looked at again only after a block *dated after the call*. The block that opens its account is dated before, so it lost a whole block.

## What was built

| Change | Why this way |
|---|---|
| At the limit, the connection that has been idle longest is closed | It costs its client only a reconnection, so it comes before the rule that takes from the largest source. A shorter idle timeout would only move the rate at which the door shuts. |
| 60,000 connections, never more than the open files less 4,096 | With the old limit few hosts could run out of files. With this one many could, and the store would then fail. |
| A heap of sources in each quota | A full quota walked all sources for each newcomer, under its lock. With 50,000 wallets there are 50,000 sources. |
| One goroutine looks for all who wait (`room.go`) | A look costs about 1 µs. An index by payment ID would cost nothing, but drops, expiry, resets and anchoring would each need their own way to find a waiter. |
| Small posts that overlap are submitted together (`company.go`) | A lone signature took 80 µs, and each post woke the replica for 28. A post waits up to 4 ms, and only while posts overlap, so a script that posts one after another is not slowed. A used nonce means a search of history, so that post takes its own source's turn. |
| `POST /v1/payments?wait=` | One request costs less than two, whatever is done to each. |
| No TCP keep-alive or multipath on the API's listener | Fewer system calls for each connection. Not measured by itself. |

## What a wallet costs

`bench/door --rate 2000 --alone 3000`: one validator on two cores of an otherwise idle AMD EPYC virtual machine. The figures are the whole process's µs for each payment, as the median and range of three runs. About 25 of them are what a load of almost no payments costs too.

| | Kept connections | A connection each |
|---|--:|--:|
| Before, two calls | 463 (429–464) | 544 (518–555) |
| After, two calls | 349 (329–360) | 429 (403–439) |
| **After, one call** | **256 (254–285)** | **345 (339–373)** |
| The same at 5,000 a second | 226 (225–244) | 280 (278–305) |
| Floor: `net/http` with an empty handler, one call | 152 (140–168) | 275 (255–279) |

An earlier set of runs, with more running beside it, compared two more things on kept connections. Sharing only the check of signatures cost 332 (310–340), against 290 (273–295) for sharing the whole submission. A goroutine that only reads and writes the socket cost 88 (81–93), against 164 (159–170) for the empty `net/http` server.

**The target of 150 µs is missed,** and on this machine an empty `net/http` server only just reaches it. The wrong guess was that the handler was the cost: in a loop it took 63 µs for a post and a receipt. But a wallet's request comes to a sleeping thread and cold caches, so a lone signature takes 80 µs and a write 20.

Of the 100 µs over the floor, a profile put about 15 in the signature, and 12 each in JSON, reading the receipt from the log, and the collector. None is worth a second code path. All of this was measured before senders had owners.

Not built: an HTTP server of our own, or fasthttp. It could save at most the 76 µs between the two floors, which still leaves 180. The waits, streams and evictions also rest on `net/http` noticing that a client has left.

The losers are `alternatives/company-for-signatures-only.patch` and `alternatives/door-floor.patch`.

## Waiting

| Calls that wait for payments that don't come | Further cores | Further MB |
|---|--:|--:|
| Before, 4,000 | 0.071 | 157 |
| After, 4,000 | 0.008 | 127 |
| After, 13,253 | 0.024 | 484 |

Those are medians of three runs, on real sockets. The machine allowed 20,000 open files, so 50,000 have waited only in a test without sockets. At about 35 KB each they would take 1.8 GB, in `net/http`'s two goroutines and buffers for each connection.

The room first looked at the newest waiters first, so that those who linger would hold up nobody. The p99, which belongs to the oldest, was then 1.23 s. Oldest first it is 1.14 s, against 1.18 before.

## Bulk posts

At 200,000 a second on 150 nodes, each gets about ten posts of 130 a second. In that shape a profile put 1.5% of a core in the API, of which the pool and the signatures, which must be checked anyway, are nearly half. The budget for the payments of all nodes is 70% of a core, so nothing was changed: the whole node took 0.07 core before and after. At 40,000 a second on one node the API took 9 µs a payment: 2.8 for the signature, 1.6 in history, 1 in the pool and about 2 in HTTP.
