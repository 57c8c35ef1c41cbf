# The load and its checker

All numbers are from one shared 32-core machine.

## A record small enough to carry home

The largest runs send 12 million payments from client machines that can hand back only a few tens of megabytes.
A payment's number fixes its due time and kind, and with the seed its payee and amount. So the record holds only
which numbers each batch listed, as gaps, and when each block was heard of. Waits are worked out afterwards.

A run of 11,859,200 payments at 30,000 a second gave a record of 1.2 MB. The load used 1.7 cores and peaked at 1.4 GB,
its closing summary included. Replaying that chain on the model took 29 s, and left a survey of 3 KB. That is why the
check has two steps: the survey runs beside the cluster, and the verdict anywhere.

Keys are derived as they are needed, at 39 µs a payment with its signature. Deriving 4 million first would take a minute.

## Resending

The first rule was a wallet's obvious one: after 2 s with no block, send to another node, and back off. I guessed that the
back-off would be enough. On a starved machine it was not. With 4 validators it resent 2.5 million payments while offering
1.6 million, 685,000 of them in one burst. With 150 it resent 86,000 payments 665,000 times, every node came to hold
and forward the same ones, and 31,000 never committed.

Now resends are held to half the rate, oldest first, and a payment that a live node holds is resent only if its neighbours
committed without it, or after 17 s. Never resending those would be simpler, but a node that answers clients while cut off from
its peers would then lose payments for good. The two starved runs were not repeated under the same starvation.

A failed node was first shunned for one second. A silent node takes 3 s to fail again, so by my arithmetic it would get its share of
payments nearly half the time. It is now shunned until its status says ready.

## What the first deep run found

At 30,000 a second on 4 validators, 309 blocks and 9.27 million payments were carried in 0.07 s, and yet the reset wait was 28.7 s.
Fresh blocks took up to 4.4 s each for the next 17 s, and in the backlog the ten busiest senders waited up to 40 s while
nearly all quiet ones waited under 20 s. Pooling replayed and live waits, or sending even traffic, would have hidden much of that.

## 600,000 a second

Three things stood in the way. The tracker's single lock did not, and is still there.

**Signing** took 41 µs a payment, of which two thirds derived keys: 8 cores for one client's 200,000 a second. Addresses are now derived
once, and `keys.TestSigner` builds each signature's point by two additions from small tables, with one inversion for a whole volley.
That is 3.5 µs a payment. Reusing a few points would be cheaper still, but a verifier could then flatter itself with a cache.

**Requests.** Each payment went to its own random node, so a client with 50 nodes made 12,500 requests a second, and each node checked
signatures five at a time. Now a volley is dealt to fewer nodes the larger it is. Up to 4,000 a second a client nothing changes,
so the figures at 3,000 a second still compare. Those at 30,000 now come with fewer, larger posts than before.

**Pruning.** The check replayed the chain from the nodes' JSON at 0.4 million payments a second, but 40 million payments are 6.4 GB, and
the nodes have pruned most of them by the end. I weighed three ways, and built the last.

| Way | Why not, or why |
|---|---|
| Follow the whole batches during the run | 80 MB a second at 500,000, on the client's link and in bursts from validators, would spoil the waits that it checks. |
| Replay the parts' records afterwards | It costs the cluster nothing, but records have no order within a batch, and no client would have a verdict before all were gathered. |
| Keep each batch's listing, and make the payments again from the seed | It reads 24 bytes a payment and keeps 5. Every check stays as it was, since a rebuilt batch must hash to the IDs that the node listed. |

The price is that a load needs a chain that is new or unpruned, to learn the nonces.

One run of three parts at 200,000 a second each, for 70 s, against a stand-in on 50 loopback addresses that only lists what it is sent once a second:

| | |
|---|---|
| A client | 1.1 cores and 1.6 GB; the p99 was 1.03 s, of which the stand-in's interval is 1 s |
| Its record; its transcript | 90 KB; 214 MB. The stand-in keeps payments in order, so a real record is larger. |
| One part's check, replaying all 42.9 million payments | 18 s on 8 cores |
| Judging the three records together | 6 s |

Waits are now counted by the millisecond where they were sorted, which gives the same reported figures.

Payments whose node has died are no longer held to the share for resends. That share is for overload, and separate wallets have no common budget.
With it, 20,000 such payments took 10 s to resend after a cluster was back in 1.5 s.

`bench-100k` passed its one run, with the machine's load average at 50 to 78: a steady p99 of 1.69 s (the longest wait was 3.40 s) and a reset wait of 1.34 s,
with 2.7 million payments rolled back. The median validator used 0.61 core, and the whole scenario took about two and a half minutes.

## `bench-100k` does not pass every time

Four later runs shared a 32-core machine and its disk with other tests. The promises held in each, and no payment was lost.

| Commit | Load after the deadline | Blocks discarded | Steady p99 | Reset wait |
|---|---|---|---|---|
| `34fcdbf` | 60 s | 35 | 1.40 s | **60 s** |
| `34fcdbf` | 20 s | 26 | 1.34 s | 1.55 s |
| `0ef391d` | 60 s | 26 | 1.25 s | 1.24 s |
| `0ef391d`, with the pile-up set to 10 blocks | 15 s | 37 | 1.30 s | **2.15 s** |

The depth follows from where in an epoch the pile-up ends, and both misses were the deeper resets. The carry took under 0.1 s each time.
In the worst run only three blocks came in the next 10 s, nodes refused 1.9 million posts as overloaded, and the backlog outlasted the load.
The cause is not known. One guess is that 13 nodes finalize and snapshot on one disk at once.

On a quiet 32-core machine without AVX-512 IFMA, one run was overloaded, with waits of over two minutes, and was stopped.
