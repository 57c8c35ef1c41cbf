# The way in and the way out at 200,000 a second

All numbers are from one shared 32-core machine with a load average of 20 to 50, so only those taken in turns compare.

## The roofline

A validator has 3.5 µs for each payment of the cluster's. One that is not its own client's must be indexed under three keys,
which is 24 bytes sorted, copied and written: about 0.1 µs. One of its own clients' must also be read, checked and kept.
With even clients that is one payment in 150 and hardly counts, but a crowded node takes 40,000 a second.

## In: a binary body

`BenchmarkNewPayments` posts 160 at a time into a real pool and history, without the signatures. Two runs of each, in turns:

| Body | CPU a payment | Bytes in; out |
|---|---|---|
| JSON, read by `encoding/json` (chosen for JSON) | 9.8 and 11.9 µs | about 380; 93 |
| JSON, split and read by hand ([patch](alternatives/json-split-by-hand.patch)) | 6.1 and 6.2 µs | the same |
| Binary | 2.5 to 3.5 µs | 160; nothing for a pending one |

A real node costs more, with its 4 million wallets and full index pages. One of four validators took all of 40,000 a second, with the signatures:

| One run each, profiled for 10 s | The posts | Of that, history and the pool | The whole node, over 25 s; another validator, in the profile |
|---|---|---|---|
| At first | 0.33 core | 0.18 | 0.74; 0.19 |
| With no search of the index for a payment that can be in no batch | 0.25 core | 0.12 | 0.75; 0.21 |

So a crowded node keeps over half of its two cores here, though the whole node's figure did not show the gain. What is left is mostly cache misses.

The hand-written reader is faster, but it no longer matters: at 3,000 a second through one node it saves 0.014 core, and
whoever sends more can send binary. So it went. The library matches field names in any letter case, which the old reader did not.

The body has a media type of its own. `application/octet-stream` was the obvious choice, but tools put it on JSON that works today.
The answer stays JSON, since it names only the exceptions. Refusals are grouped by code, or overload would cost 150 bytes of prose a payment.

## Out: the index is ready before the commit

History used to hash, sort and insert a batch after its commit and before announcing it, under the lock that every lookup needs.
It now makes an extract as soon as the batch is stored, while the validators vote. A counting sort puts the slots in page order,
so the commit only copies them. `BenchmarkIndex/60x200000`, three runs of each, in turns:

| | CPU a payment | From commit to announcement | Heap |
|---|---|---|---|
| Before | 0.36 to 0.37 µs | 64 to 66 ms | 16 MB |
| After | 0.20 to 0.21 µs | 1.6 to 1.8 ms | 35 MB |

A profile of 48 two-core machines at 100,000 a second then put history at 4.9% of a validator's 6.7 µs, which is 0.33 µs. It showed a cost that the
benchmark lacked: striking every ID of a batch from the map of pending payments, 1.0%. A bit table now sieves them first, and each key's page is
worked out once where it was twice. With one payment in 50 pending in the benchmark, three runs of each, in turns:

| | CPU a payment | From commit to announcement | Heap |
|---|---|---|---|
| Before those two | 0.24 to 0.26 µs | 7.2 to 8.5 ms | 37 MB |
| After | 0.18 to 0.21 µs | 2.9 to 3.0 ms | 45 MB |

The benchmark's batches bring no IDs, so about 0.05 µs of that is hashing that a node does not repeat. The kernel's copy of the files, 1.5% in the
profile, is the largest part left. A batch that is stored and never commits wastes its extract.
The files are as they were, and are dropped with the batches.

Reading the code showed a trap that no run had. During a reset the ledger's head is at a discarded batch, and every new payment was then
sought in every run on disk, at about 40 µs each with 12 million kept. A payment whose nonce is unused after some batch is in none of
that batch's ancestors, on the chain or off it, so only the other batches' runs are searched now. The gain was not measured.

## Out: a client's own results

A client learned its results from `/ids`, 33 bytes for every payment of the cluster's. The load read that from three nodes at once,
which at 200,000 a second is 20 MB a block, or 0.16 s of a 1 Gbit/s link. Two ways were weighed, and only the second was built.

- A stream from the node that took the payment. It needs state for each client at each node, is lost with the node, and makes every
  payment wait for its own node, however slow.
- A filter that any node can apply. A bulk payer already chooses its references, so `/listing` takes a range of them. With three
  clients that is 1.6 MB a block each. The reference also finds the payment without a table of 40 million IDs.

Anyone may use the same references, so each line has 15 bytes of the ID as well.
