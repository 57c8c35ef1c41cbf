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
