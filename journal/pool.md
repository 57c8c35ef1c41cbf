# What the pool keeps, checks and refuses

[who-gets-room.md](who-gets-room.md) has since changed the room for clients and for peers.

## The problem

A node sees only its share of a busy sender's nonces, so an honest payment that waits
for other nodes looks the same as one behind a gap that will never fill. The second
kind pays no fee and lives for an hour. And past saturation, peers offer a proposer
more than it can use, at 15 µs a signature. Both came from reading the design, before
any cluster ran.

## Room for clients

| Option | Outcome |
|---|---|
| One limit, first come | Gapped payments fill it for an hour. Not built. |
| Admit by distance from the next nonce | One sender fills it by sending nonces in falling order. Not built. |
| Evict any gapped payment after a time | A halt of the chain would evict honest ones. Not built. |
| **A reserve, a share for each sender, and eviction under pressure** | Built. |

The last quarter is only for payments with no gap before them, and one sender gets a
quarter. A payment is stuck once blocks have passed for 10 s with its sender's nonce
standing still. It is then no longer forwarded, and is evicted if the pool is crowded.
That is safe, since `pending` promises nothing.

What remains: someone with three funded wallets who keeps refilling can hold a node at
three-quarters. Payments in nonce order still enter there; others are told to retry.

## Room for peers

An equal share for each peer is too small when five nodes take most clients. So a peer
may hold as much as is still free: one gets half, and k floods leave about 1/(k+1) if
they arrive together. One after another, each takes half of what is left, for 10 s. A
peer that offers a bad signature is ignored for a minute, as it fails a whole batch check.

## Checking under a backlog

With four batches' worth offered (`BenchmarkBacklog`):

| Option | Signatures checked a payment proposed |
|---|---|
| Check all (`Limits.Batch` unbounded) | 3.97 |
| **Order first, check one batch's worth** | 1.00 |

[saturation.md](saturation.md) has what replaced the rest of this section, and the offered lists below.
At first the surplus waited for the next `Prune`. Dropping it would have been simpler, but a check just
before the head moved would then have kept only what the previous block is about to take.

## Flat lists

The pool is three lists with no pointers, and `Select` orders them afresh each time.
A queue for each sender would save that work, but would have to be repaired whenever a
reset moves nonces back. Reading the ledger's nonce at each walk needs no repair.

`go test -run - -bench PeakSecond -benchtime 20x -count 3 -cpu 2 ./internal/pool`: 30,000
payments, a tenth from one sender, shuffled, into an empty pool, on a shared AMD EPYC
virtual machine. Signature checks, about 450 ms, come on top.

| Step | ms |
|---|---|
| Offer, in 3,000 messages | 7 to 13 |
| Check | 18 to 23 |
| Select | 11 |
| Prune: offered; own | 7 to 10; 18 to 23 |
| Submit | 18 to 23 |
| Forward: all; a quota of a quarter; nothing new | 3; 4; 34 ns |

The guess for `Select` was 3 ms. A profile shows cache misses in its map of senders and
the copy of 4.8 MB into fresh memory. It stays, as it is 2% of the signatures' cost.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Too many voids

A node with too many voids to send to every validator sends them only to their owners, and says so in its status. The limit is 4,096 copies, which is 27 voids among 150 validators. The whole chain then counts as busy, so that every payment passes its owner. A run that was long on its way then waits before it is proposed, so that its owner can withdraw it.

### Rooms, rations, orders and rivals

- **Refusals** bound a node's memory. A node has room for 262,144 payments, and the room grows to as much as 1.6 million if its clients are paying that fast. As an owner it has room for 524,288 of other nodes' payments. Both rooms are smaller with a small `max_batch`. Once half full, it refuses the payments that are farthest ahead of their sender's next nonce, and it keeps its last room for payments that close a gap. While payments don't queue for blocks, it counts only those of the sender's that it holds. Payments that are stuck behind a gap or a ration are set aside, and don't count toward refusing others. A node that is short of disk refuses all payments.
- **Giving up** is the last resort. A full node lets go of the payments that are farthest ahead of their senders' next nonces. A copy may still pay, so their receipts stay `pending` with the reason `given_up`, and the client posts them again. A payment also gets that reason if a rival replaced it, or if a reset lost its block before the node had announced the block.

| Reason | The whole chain takes | In one burst |
|---|---|---|
| `overdraft` | About 256 to 320 a second, or on a smaller chain a quarter of what batches can hold, down to 64, and one more for each 16 payments that pay | Up to 800 for each owner, or 13,000 in all |
| `new_account` | `new_accounts` a second, from one payer or from many | 65,536, or eight seconds' worth if that is more. The last batch may overshoot. |

Owners spend a ration on the oldest payments first, with senders taking turns. Half of the new accounts go by wait and balance together, so splitting money among many keys gains none of that half. [The replay](../docs/replay.md) is exempt from rations.

- **No order waits for another.** An order that needs a ration or more money, or is dated a few seconds ahead, steps aside, and its payer's later orders pass it. So a payer that is short of money can't tell which of its orders will fail.
- **A node sends on one payment for each order,** however many workers post one. A void beats a payment. Otherwise the payment with the later since goes, because it lasts longer, unless it is a cancel that is dated ahead. The others stay `pending` until the order is final.
- **Stops and voids go first.** They are offered to the coming proposer even on a busy chain, and it puts each ahead of whatever it would end. They wait in a room of their own, so neither they nor payments can keep the other out. Those that can't pay the fee may fill only a quarter of it. An owner spreads no row of a series whose stop it holds. A row that commits before its stop has paid.
- **A rich payer has many owners.** If the balance covers thousands of such orders, each order's own hash draws its owners. A poorer payer stays with one owner, which can count what is left.
- **In overload** a node first refuses the payers that have most orders waiting there.

| Rival | What it beats | Limits |
|---|---|---|
| A void | Any payment that a proposer has not yet taken and [no reset owes](../docs/replay.md), whichever arrives first. Nodes let go of that payment for good. Of two voids, the void that expires later stays. | None, if it replaces a payment that was posted to the same node |
| Any other payment | Older rivals that were posted to the same node, and that a proposer has not yet taken. They come back if it expires. | A node holds eight for a nonce, and takes 1,024 between blocks. |

The loser may already be at other nodes. So a node sends the winner after it, as a *rival notice*, and sends a void to every validator. It repeats these notices until the nonce is used. A void also goes down to each follower that passed its payment up, which keeps the void in its place. A node that refuses a payment for a void keeps that void as if it had been posted there.

If the loser is already in a run, the proposer that lists the run sends the winner with it, as a *stand-in*, and every voter puts that in the loser's place. A void shows by itself that it wins. Only the run's owner knows which of two other payments is the newer, so it sends those stand-ins to the coming proposers. One that overdraws or opens an account takes its ration like any payment. While it waits for that, proposers leave the older one's place empty, and its sender's next payment takes a ration to enter a run, unless it is a void.

A node that has just started or come back may have missed some voids. If its peers know of other voids than it does, or have just restarted too, it waits a few seconds for their notices. Meanwhile it spreads no run, and offers and proposes only orders.

A node with too many voids to send to every validator sends them only to their owners. The whole chain then counts as busy, so that every payment passes its owner. A run that arrives late is then proposed only once its owner has caught up, and has had 2 s to withdraw it.

**A cancel is a race, and only the receipt says who won.** The payment can still pay in these cases:

- The client closes the gap below the payment at the same moment as it cancels, before the notices have arrived.
- No validator of the quorum has heard of the void, as when a reset gives the quorum to the other side of a partition.
- The void went only to the owner, and the payment was already in a run that arrived promptly, or on its way to a proposer.
