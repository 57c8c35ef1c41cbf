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

## The finer rules

The manual leaves these answers of the API out. `openapi.yaml` has their shapes.

### Posts and receipts

A node whose index falls 2 s behind its own blocks, as on a stalled disk, is not ready. Calls and waits then get 503, and event streams end.

**Sending a payment again, to any node, is always safe.** The answer is its present receipt, which is `dropped` if anchored data rules the payment out. A node answers `nonce_used` if it can't tell which payment used the nonce, because its history begins later or the key has converted since.

- After any 429 or 503, send the call again, here or elsewhere. In overload the error has `retry_after_ms`. For a nonce payment it also has `send_first`, the sender's lowest nonce that the node lacks.
- An array gets 200, and an outcome for each payment. Send a payment again if its code is `overloaded` or `not_ready`. If every payment has such a code, the whole call gets 429 or 503.
- A sender with no account may just have been paid, so the node holds the post for a block before it says `unknown_sender`.
- While most validators are coming back from a reboot, no other node could do better, so a node holds a post for up to 2 s before it says `not_ready`.

A `pending` receipt may say what holds it up: `waits_for_nonce`, or the `reason` [`overdraft` or `new_account`](../docs/payments.md#rations). With the reason `given_up`, post it again. An order or a conversion says `revoked_first` while it waits for its key's [revoked payments](../docs/replay.md#how-an-entry-ends). A conversion or a first order says `revoked_gap` if those wait for the account's next nonces. `gap` then says how many to void, up to 1,000. An order says `needs_conversion` if its key has paid by nonce since it was posted.

The times are Unix milliseconds, by that node's clock. `received` is missing if no client posted the payment there, and `final` until it is final. A `round` above 0 means that earlier proposers lost their turns. In a large set, `proposer` may be missing at a node that did not see the proposal. If a reset has carried the payment, `committed` is from its new block. A node remembers the last 18,000 batches with payments, or fewer if they hold over two million of its clients' payments, and forgets them when it restarts.

An account's committed balance and nonce fall back until the new fork restores them, and the call may get 503 meanwhile. **Never lower your own nonce to match.**

### Plain orders

Until `final` is true, a reset can make the order `open` again while the cluster re-includes it. A conversion or a stop ends only the payments that were signed from before it, so the post of a later one finds the order `open`. A node that has pruned the deciding payment sends only `table`, so ask an archive for the payee and the amount. A node answers 410 if neither its history nor its table reaches back to `since`.

`order_floor` in `/v1/status` is the table's floor at the newest block, so a reset can lower it. For older orders, page through `/v1/accounts/{address}/payments?sent=true&status=final`. The account's proof counts its payments, so a wallet can tell that it has seen them all.

### Lists, events and limits

- Send `version=3`, which says that you know that fees can change, and that postings move balances too. With an earlier version and without `sent`, a newest-first page gets 422 once it passes a posting of the account's, so that no statement works out wrong balances. So does that of a fee account, on a chain with transactions.
- With no cursor the list starts at `from_height`, the oldest block that the node keeps. If `from_height` later falls, an archive has filled in blocks behind your cursor, so start again.

A stream resumes after `Last-Event-ID`, or `?last_event_id=`, with nothing missed. Only the `dropped` receipt of a payment that is in no block may come twice.

An event's ID is good only on the node that gave it. It gets 410 once the node could have lost an event: after a restart, a skip to a snapshot, pruning, or over 32,768 drops of payments that were in no block. Then connect without the ID, and catch up from the blocks or the account's payments.

A node is *cut off* when the others may be committing without it. A validator concludes this when over two-thirds of the stake [has been silent](../docs/consensus.md#silent-and-slow-validators) or says that it can't hear the node, which takes under a second while payments flow. It also does after 10 s in which it has heard neither a quorum nor the anchor, since the anchor may [rescue the chain](../docs/suspension.md) with the rest. A follower is cut off unless a quorum has [lately answered](../docs/followers.md#when-a-follower-is-current) for its newest block.

| What | Limit |
|---|---|
| Headers | 100 fields besides `Host`, and 16 KiB. Past about 20 KiB the answer is a bare 431. |
| Addresses in a watchlist; in all of them | 1,048,576; four times that |
| Events kept for resuming | 65,536, which last about an hour at ten blocks a second |
| Time to acknowledge what the node has sent, on Linux | 30 s. This ends the event stream of a client that has vanished. |
| Calls a second, for each core of a validator | 6,000 proofs of balances; 5,000 for status, receipts and accounts; 3,000 posts; 3,000 proofs of payments; 2,000 for blocks and batches; 1,000 for orders, pages, nonces, batches' `/headers` and `/body`, and the rest |

**A follower has no votes to protect, so it has a worker for each core, and no rates.** There, a call with `wait` may queue for a worker for as long as its `timeout`, up to 15 s, before its wait begins. A sentry, a standby and a follower that is next in line for a seat keep a validator's limits, and the limits change as soon as the role does. [`limits.api_cores` and `limits.rates`](../docs/configuration.md) override them, and `api` in `/v1/overview` shows what is in force.
