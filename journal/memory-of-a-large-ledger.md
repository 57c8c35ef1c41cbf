# The memory of a large ledger, and its first start

## The problem

On [the card day](the-card-day.md) the worst nodes took 16.3 GB of their 16 GiB. The target is a tenth to spare, so about 15 GB.

## Where it went

The ledger's rows are arithmetic, which a heap profile at 20 million accounts bore out. The others are from heap profiles of one machine's nodes, scaled by arithmetic. None was taken on the card day itself.

| GB at 200 million accounts | Before | Now |
|---|---|---|
| Addresses and accounts, which are the least that any design needs | 9.6 | 9.6 |
| Their index, half full | 1.6 | 1.6 |
| The head's tree, and the hashes of addresses that both states share | 1.2 | 1.2 |
| The final state's tree | 0.8 | 0.2 |
| **The ledger** | **13.2** | **12.6** |
| All else at a calm 30,000 a second | 0.1 | 0.1 |
| A state that is being saved, or waits for a proof, while 8 million accounts change. There can be three. | 0.45 each | 0.15 each |
| A full backlog, half of it transactions | 1.0 | 1.0 |
| The table of orders, once it is full | 0.5 | 0.5 |
| Garbage | 0.65 | 0.25 to 0.65 |
| Free pages that Go keeps | Up to 1.3 | Within the limit |
| The collector's limit | 31/32 of the memory | 7/8, or what the node needs |

So the ledger left 1.8 GB under the target, and the collector took that by itself: Go keeps a tenth more than its heap needs, and nothing but the limit stopped it.

## The changes

| Change | Gain | Cost |
|---|---|---|
| From 8 million accounts, the final state keeps its tree only from the third level up | 0.6 GB | A proof hashes four leaves in place of one for each account that has changed since the last. |
| A page of differences is packed once its table has its share of 2 million | 8 to 15 bytes for each in place of about 60, once they are many | Each difference is packed about nine times. |
| The collector's limit follows what the node needs | Up to 1.5 GB | Near the limit it collects up to 2.5 times as often. |

A fixed limit of seven eighths would have a node in a backlog do little but collect, so the limit rises to leave 256 MB for garbage. A build that took its machine for one of 2.75 GB held 30 million accounts at 40,000 payments a second, with proofs held for a minute. It peaked at 2.6 GB, and collected about once a second throughout.

On a quiet machine, a lone validator of 200 million accounts had 13.3 GB once it was ready. It peaked at 13.9 GB in three runs, each of 1.56 million payments at 100,000 a second, half of them transactions, beside its first snapshot. That machine had 128 GiB, so the limit played no part. The old build was not ready in time for a comparison.

Two more were weighed on paper and left. The head could drop its leaves' hashes too, for 0.4 GB and a second leaf to hash on the lane that caps the rate. An index that is five eighths full saves 0.3 GB, but its builder needs two slots for each address, and with 3 bits of tag each longer probe is a cache miss.

## The first start

A test chain's first start is mostly the deriving of 200 million public keys, which a real chain does not do. Of that, 60% was additions and the reading of their table, and 24% inversions.

| Option | CPU for 1.6 million addresses, on a loaded machine |
|---|---|
| As it was | 2.5 to 2.6 s |
| **512 addresses share an inversion** | 2.1 to 2.5 s |
| That, with windows of 12 bits: 20 additions in place of 32 | 2.7 to 3.7 s, in a series where the old code took 3.3. Its table of 14 MB misses the cache. [The patch](alternatives/wide-windows.patch) is kept. |
| Wallets whose secret scalars are in a row (on paper) | About a tenth. But such a wallet has no seed, so keys, both clients and the accounts file would need a second kind. |

The deriving also runs ahead of the loading now, where each used to wait for the other. With only AVX2, the shared inversion took 3.7 s in place of 5.0, and the wide windows 4.3, in single runs.

On 16 cores of a quiet machine, a first start with 200 million accounts took 62, 58 and 60 s. The old build was stopped after 76 s each time, when it had 5.8 to 7.2 GB of its 9.6 GB of accounts.
