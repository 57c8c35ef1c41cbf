# Snapshots of changes

## The problem

A whole snapshot of 200 million accounts is 9.6 GB. A node kept two and room for a third, and took one only after 1,024 batches. At 100,000 payments a second a restart could then have 100 million payments to execute, after 17 to 19 s of opening. The targets are writes in step with what changed, and a vote within 15 s.

## The options

Only the last was built. The figures for the others are arithmetic, for even traffic at 100,000 a second, which touches every page of the ledger within seconds.

| Option | Why it lost or won |
|---|---|
| Rare whole snapshots, with files of changes between them | It needs two whole copies on disk whenever a new one is written. |
| Segments that are replaced when they have changed | All have always changed, so it writes everything. |
| One file updated in place from a log of changes | Each update rewrites every page, so 9.6 GB in a burst. It also destroys the state that a joiner is reading. |
| **A base that never changes, and files of changes that each restate a 32nd of the pieces** | There is one kind of file, written once, and no bursts. Any kept snapshot can be served. |

A piece is restated by comparing memory with the base's bytes. So accounts that never change cost nothing, and damage to the base is mended on the way.

Two snapshots are no longer two copies. A reviewer pointed out that one missed mark would spoil every node's files alike. So a snapshot that lets history be pruned is first read back and compared with memory, up to 512 MB of it in turn, and is written again if it differs. A start that finds no sound snapshot now fetches one, where it used to refuse. We guessed that this was enough, and [it was not](bugs/one-base-for-all.md): the files now have copies while there is room.

## Opening

The index took 85 ns an address, since each entry missed the cache and every core read all hashes. It is now built in two passes, the second within the cache. The table's own empty half holds what the first pass files, so that takes no more memory. The tree was hashed by the code for scattered leaves, with a lock for each, and is now hashed in order.

Old and new ran alternately at 20 million accounts, from a whole file. Opening took 1.19, 1.67 and 1.08 s before, and 0.49, 0.39 and 0.46 s after. The two changes were not timed apart. Marking the accounts took the finalizing of 100,000 payments from 0.4 ms to 0.9.

## A second state

A fetched snapshot, a loan and a saved head were each loaded as a whole second ledger, which is 27 GB at 200 million by arithmetic. A loader now compares each piece with the state in memory. It shares equal pages of addresses, and keeps balances as differences from the one array. If the addresses begin with the anchored ones, it uses the anchored state's index too. Ledgers under 8 million accounts are still loaded apart, since moving millions of differences takes longer than that.

Dropping the old ledger first would have been simpler, but readers would have had no right answer meanwhile.

## What it costs

`BenchmarkChanges` takes 40 snapshots, each after a million evenly spread payments by nonce. It ran once at each size, on four cores of a busy shared machine, with no copies. The times are medians, and at 200 million the worst open took 6.9 s.

| | 4 million | 20 million | 200 million |
|---|---|---|---|
| Live heap, MB | 336 | 1,443 | 13,501 |
| A whole snapshot, MB | 192 | 960 | 9,600 |
| The last file of changes, MB | 12 | 17 | 29 |
| All files that are kept, MB | 642 | 1,598 | 10,469 |
| Writing changes, s | 0.04 | 0.09 | 0.28 |
| The same for peers, with hashing and reading back | 0.45 | 0.65 | 2.8 |
| Opening | 0.23 | 0.71 | 6.7 |
| Executing the million payments since | 0.23 | 0.35 | 1.2 |

At 200 million only a third of the accounts had ever changed. Once all have, a file should take about 50 MB.

`BenchmarkSecondState` ran once at 200 million, with a state that was 2.4 million payments ahead. The live heap was 14.0 GB after a start with a saved head, which took 9.0 s. It was 14.8 GB with a loan, and 14.5 GB with a fetched snapshot. Taking the loan took 2.1 s, and installing the snapshot 13 s, with its file.

`national-restart.toml` ran twice, with the node and its load on the same four cores, before there were copies. The node voted 7.7 and 9.8 s after its start. The first run failed its limit, at a peak of 17.7 GB. Its node was overloaded throughout and committed 40,000 a second, and no profile shows what took the memory. The second had a cheaper door. It held 100,000 a second in 14.8 GB, with no wait over 1.4 s in its progress lines before the kill, and peaked at 15.5 GB in the backlog after it.

## What is left

- A long jump, and a joiner with a loan, still passed 16 GiB. [Memory at the peaks](memory-at-the-peaks.md) takes those up.
- A start from a cold disk was not timed.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Damage to shared files

Snapshots share their files, so one damaged file could spoil them all. A node therefore reads back each snapshot that it offers, or a part of a large snapshot, and mends any damage from memory. While the disk has room, it also keeps a second copy of the files of the newest snapshot that it offers, and a start restores damaged files from those copies. With no room for copies, such a start must fetch a snapshot from peers.

### A new base

A node writes a new base only if it has room, and the ledger or its changes have far outgrown the old base.

### A node's files

| Path | Holds | Size |
|---|---|---|
| `data/books/batches-*` | Every checked batch of any fork | 162 bytes a payment, and about 800 for a transaction with one transfer |
| `data/books/snapshot-*`, `head-*` | Every account, [the table of orders](../docs/orders.md) and [the lasting records](../docs/storage.md#memory) at an anchored block; at a later batch | 48 bytes an account, 16 an order, 33 a lasting one, and their changes |
| `data/books/copy-*` | A second copy of the snapshots, while there is room | The same again |
| `data/books/*.fetched.tmp` | A snapshot that is being fetched, from which a restart goes on | Up to one snapshot |
| `data/books/spans-*`, or `archive/orders/` in an archive | [The orders that the table has forgotten](../docs/orders.md#proofs), for proofs | 16 bytes an order. An archive keeps up to 17 GB with the default table. |
| `data/books/settled` | The headers of deleted batches that lead to a revoked payment | |
| `data/chain/` | Blocks with their certificates and a copy of the anchor's log, each kept twice. Also the anchor's last notice and roll call, where the node's history starts, and how far each archive has got. | Twice about 70 bytes for each signer of a block |
| `data/index/` | The index of receipts | 24 bytes a payment |
| `data/history/` | Past resets, the batches that they discarded, the headers of those that they carried, and evidence, each kept twice | |
| `archive/` | Every final payment and transaction, in an archive | About 200 bytes a payment, and 950 for a transaction with one transfer |

A node's first snapshot, and any snapshot that it fetches, is a whole file called the *base*. Later snapshots hold only the accounts that changed and the new orders. Each also restates a small share of the ledger, in turn, so that older files can be deleted. Disk use thus stays flat, and a node needs room for only one base. If it can't catch up without a peer's snapshot, that may take the room of its own. With 200 million accounts the base takes 9.6 GB, and the changes from 1 to 3 GB.

A node offers its peers a snapshot every `storage.snapshot_every` seconds, or every few million payments if that is sooner. In between it takes snapshots for itself, about every million payments, which bounds what a start must execute. While proofs are held up, it saves its head state too, if it has room to spare.

Snapshots share their files, so one damaged file could spoil them all. A node therefore checks the snapshots that it offers, and keeps a second copy of the newest while the disk has room. It reads the original again before it gives that copy up. It mends any damage from memory at once, and deletes history if that makes the room. If that fails, it [warns](../docs/runbook.md#a-disk-is-filling), and deletes no older snapshot until it has succeeded.

`accounts.csv` has a line `address,balance` for each opening balance, in the sequence that hashes to the genesis file's ledger root. The balances must add up to less than 2⁶⁴, and a ledger holds at most 2³⁰ accounts. A node reads the file only while it has no snapshot, and logs its progress. A node that reads it while fetching a snapshot holds both in the memory of one ledger, so its download waits for the reading.

A quorum of the first validators needs the file, and so does a set that takes over a chain whose nodes are all gone. A joiner can do without it. It then starts from a peer's snapshot, which it asks the peer to take if the chain is too young to have any, and it has no receipts from before that snapshot. If `storage.accounts` names another path, a missing file is an error, unless the node has had a snapshot.

For a test chain of over 10 million wallets, the file only names their family, count and balance. Each node then derives them, which takes about five core-minutes for 200 million.
