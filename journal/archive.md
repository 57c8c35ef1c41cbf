# An archive: its own store, behind the node's pruning

## The problem

A node keeps about 70 minutes, so an exchange that is down for longer can't see its deposits. Raising `storage.retain` is no answer:
the replica, the store and the receipt index each hold every kept header in memory, and every log file and index run stays open. An unknown ID
also reads each run, of which a year at 3,000 a second would make 360,000.

## Where it lives

| Option | For | Against |
|---|---|---|
| Page the node's own tables out to disk | One store | They must follow resets, and the replica reads them on its loop |
| A separate process that reads a node's API | It can't harm a node | It has no pending or committed answers, so clients would need two kinds of URL. Nothing would stop the node from pruning what it has not taken. |
| **A store inside the node, which takes only what is final** | The API is the same, and the node holds its pruning for it | It shares the node's disk and process |

These were argued, not built. With the third, the Go client needed no change to move on to an archive: it already asks the next node after a 404 or 410, and prefers the lowest `first`.

The node's own blocks and another node's come through one path, as an *outline* that proves itself by the anchor's signature and the hash chains, and then the bodies.
Checking the node's own costs a second hash of each payment, and saves a second kind of writer. Payments' signatures are not checked again, since the anchored hash covers them.

We first meant to fill in forwards from genesis only. But the first archive of a running chain may find no source for the start, and a node that skips ahead by a snapshot
leaves a gap in the middle. So the archive holds any set of spans. That cost little, since rows are numbered by height and the index is sorted by place.

## The index

Three keys a payment: its ID, its sender and its payee. The two libraries were given just those keys, 16 bytes each and sorted, in synced steps of 262,144 payments
([the program](alternatives/archive-stores.patch)). One run each, on 2 cores of a very busy machine.

| Store | Payments | A second | CPU a payment | Written a payment | Resident | A warm seek |
|---|---|---|---|---|---|---|
| bbolt 1.4.3 | 10 million, when we stopped it | 44,000, and 24,000 by the end | 26 µs | 2,747 B | 10.6 GB, mostly its map | 0.005 ms |
| Pebble 1.1.5, no compression, 64 MiB memtable | 24 million | 340,000 | 4.3 µs | 314 B | 644 MB | 0.16 ms |
| **Sorted files, merged eight at a time** | 100 million | 510,000 | 2.4 µs | about 355 B, worked out | 220 MB | 0.28 ms |

The last row is the whole archive: it also makes the chain, hashes it and writes the 165 bytes of each payment. The index's share of the writing is three passes of 48 bytes.

bbolt fails the 30,000 a second, since random keys rewrite a page each. Pebble is fast enough, and was hardly tuned. We passed it over because it brings cgo and nearly doubles
a cold build ([cold-build.md](cold-build.md)), for every user and not just archives. Its index would also have to commit together with our own files of payments, or else hold them
and rewrite them at each compaction. The price is about 350 lines of our own, and searches that read 15 files where Pebble reads a few.

The receipt index's runs could not be reused: they are hash buckets with a table in memory, and can't be merged or read from a place onwards.

There is no table in memory and no write-ahead log. Each step writes one sorted file, so a restart replays nothing. Files are opened for each read, which keeps their number flat.

## Proofs

A node hashes a whole batch to prove one payment. That is cached, which suits the newest batches, but an exchange's old page has 100 payments in 100 batches.
The archive stores the Merkle node over each 256 receipts, at 0.14 bytes a payment. A warm proof took 0.47 ms in blocks of 3,000, and 0.35 ms in blocks of 200,000.

## What a liar can do with true data

Every byte is checked, so these were the holes that remained. Each has a test.

- Leaving out the anchor's entries makes proofs long. Entries must be at most 128 blocks apart, as real ones are. Short stretches cut off by a held span could still have dodged that, so each block's row holds its entry.
- Skipping a few blocks in each answer splits every gap in two, until the contents no longer load. Past 32 spans, a gap is filled only from its start.
- Dripping two blocks at a time would hold up a fill if sources were asked in order. The fastest is asked first.
- In the exchange example, saving an archive's cursor as a pruned node's would let the archive hide deposits that the node has. The node starts again from its own oldest block instead.

## What went wrong

The first test with a lying source never met the liar. A restarted node finds pruned blocks again if their file is still on disk, so it filled the gap by itself. The test now empties its disk.

The same test then failed now and then, with a deposit missing. It had made a new wallet for each deposit, and one made during the reset could take the rolled-back nonce again, so that
deposit never paid. It now uses one wallet, and checks that each deposit paid.

## What it costs

One run of each, on 2 cores of a machine whose 32 had a load average of 40 to 130, with ext4 on a virtual disk. The chain is synthetic: 100 million
payments among 4 million accounts, 3,000 to a block, with a hundredth of them to one exchange. The archive checks it as it would a real one.

| | |
|---|---|
| Building it, with the index's merges | 195 s, of which 61 s made the chain: 510,000 payments a second |
| The same for 20 million, in blocks of 200,000 | 520,000 a second |
| Filling in 20 million from another over HTTP on loopback, with both on the same 2 cores | 480,000 a second |
| Working a lost index out again, for 10 million | under 16 s |
| Disk | 21.4 GB, or 214 bytes a payment |
| Resident memory while building, at 10 million; at 100 million | 220 MB; 214 MB, with the chain's maker |
| The process's open files while building, at most; afterwards | 28; 10 |
| Live heap afterwards | 0.3 MB |

Each question was asked 200 times of the store itself, without HTTP. *Cold* is with none of the archive in the page cache, and *warm* is the same question again.

| Milliseconds | Warm p50 | Warm p99 | Cold p50 | Cold p99 |
|---|---|---|---|---|
| Opening it after a restart | 0.5 | 7.8 | 0.7 | 5.2 |
| A receipt | 0.3 | 2.3 | 8.5 | 35 |
| An unknown ID | 0.3 | 0.9 | 6.2 | 34 |
| A proof | 0.5 | 1.7 | 6.9 | 30 |
| The payment that used a nonce | 1.1 | 5.0 | 8.9 | 54 |
| A wallet's history, of about 50 payments | 1.7 | 3.4 | 17 | 41 |
| 100 of the exchange's payments since a time | 1.9 | 3.3 | 17 | 48 |

```sh
run() { go test ./internal/payments/archive -run '^$' -cpu 2 -folder $PWD/big "$@"; }
run -bench Build -benchtime 1x -payments 100000000
run -bench Ask -benchtime 200x
run -bench FillIn -benchtime 1x -payments 20000000
```

A real follower with an archive ran beside two validators on the same machine, with 200,000 wallets, for 120 s at each rate. It was looked at every five seconds.
No real node has been run faster with an archive.

| Payments a second | Most blocks that its archive was behind what was final | Most memory; a validator's | Most open files |
|---|---|---|---|
| 30,000 | 2 | 263 MB; 236 MB | 58 |
| 100,000 | 4 | 835 MB; 733 MB | 90 |

Disk is what limits an archive: a year at 3,000 a second is 20 TB, and a day at 200,000 is 3.7 TB. A search reads every file of the index. There were 15 here,
and that works out at up to about 50 after such a year, so searches would take about three times as long. Nothing larger than 100 million has been built.

## Not done

A scrub and the repair of rows came later: see [archive-damage-and-gaps](bugs/archive-damage-and-gaps.md). The node's own memory is not in the figures for 100 million, since that chain is synthetic and no node can follow it.

## Packing the index

Of the 214 bytes, 165 are the payment's row and 48 its three slots. Rows are found by their number, so shorter ones would need an index of their own, and 64 of their bytes are a signature. Cutting keys short would save 12 bytes, and make accounts collide. So the slots are now stored as differences from the slot before, which loses nothing.

Old and new ran alternately, three times each, at 10 million payments by nonce on a shared machine. An order has one slot more.

| | Plain | Packed |
|---|---|---|
| Bytes a payment | 214 | 197 |
| CPU to build, µs a payment | 1.75, 1.72, 1.81 | 1.95, 1.87, 1.81 |
| A warm receipt, ms | 0.16, 0.17, 0.19 | 0.25, 0.23, 0.26 |
| A cold one | 3.2, 3.0, 5.5 | 3.5, 3.0, 3.4 |
| The p99 of 100 cold ones | 7, 7, 13 | 11, 44, 44 |

A search now unpacks a page in each file, and reads no more pages than before. The worse p99 was not traced. For a wallet's history it went both ways.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

An archive fills in older blocks from its peers, from their archives, and from the nodes in `sources`. It checks them against the anchor's signature, so a source need not be trusted. A follower links only to its neighbours in [the tree](../docs/followers.md), so name any other archive in `sources`. Only those nodes can supply a proof of over 128 blocks that the anchor has lost, and only while none of them is failing.

Until it has every block, [`Kestrel-Covers`](../docs/api.md#what-an-answer-covers) and an account's pages start after the newest gap. To list payments from before a gap, give a `cursor` or an `until` from there. Such a list gets 410 at the gap.

Every node keeps the blocks that an archive has yet to take, whatever its `storage.retain`, and also while that archive is down. It keeps up to 500,000 blocks and 250 million payments, which is about 45 GB, and only while three margins and two whole snapshots stay free beyond its own needs. Past that it forgets the archive, as it does one that you retire. Any peer can claim to be an archive, and so use that much spare room, but never room that the node needs. A new archive counts from when it has caught up with that node's oldest block.

After an outage an archive replays what it missed, however long that takes. It skips to a snapshot, which leaves a gap, only if it has taken all of its own node's final blocks and no linked peer serves the next block. Before it skips, it waits 2 minutes with a later snapshot on offer, or 5 s if a quorum says that it lacks the block.

- An archive holds only payments that entered an anchored block. To get the receipt of a payment that expired or was replaced, post the payment again. One post settles up to 256 archived payments, or 8 such rivals.
- It can't prove that a list is complete, and has no past balances. A [statement](../docs/wallets.md#being-paid) works balances out.
- Merging its index waits for free room of up to a quarter of the archive.
- It slowly rereads all its files after each start, daily, and after a failed read. It fetches damaged rows again, and rebuilds a damaged index while it runs. Until then it [warns](../docs/runbook.md#reads-fail), and a call gets 500 if the damage could change its answer.
- The file `contents` says what the other files hold, and is kept twice. If both copies are lost, restore `archive/`, or move it away to have it filled in again.
