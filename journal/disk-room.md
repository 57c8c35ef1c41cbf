# Keeping room on the disk

## The problem

In a prover outage nodes took payments until their disks filled, and then died at every start: pruning waited for a snapshot,
and a snapshot needed room. With no outage, 1,024 batches at 200,000 payments a second are 33 GB between snapshots.

## Pushing back

| Option | Outcome |
|---|---|
| A fixed cap on unanchored payments | The same on every node, but too low for a large disk or too high for a small one. Not built. |
| A ballast file to delete when the disk is full | It covers one snapshot, and takes that room from every node for good. Not built. |
| **Thresholds on the free room** | Built. |

The fallback may write every unanchored payment again, so a node keeps that much free, and an outage uses at most half of the
room. The threshold for deleting history leaves that term out, so that an outage does not trade old receipts for payments that
can't become final.

A node can't stop others' blocks. So before its disk fills it stops storing batches, and falls behind.

## Snapshots by bytes

Counting bytes since the last snapshot would differ between nodes, since a joiner starts from another and a node short of room
takes one early. Drawing from the batch's hash agrees everywhere, but its gaps have a long tail, which is what fills a disk.

So a batch calls for a snapshot if the aligned run that it ends holds 512 MiB. The run's length is the largest power of two that
divides its number. At 200,000 a second that is every 32nd batch, or 1.03 GB; at 3,000 a second nothing changes. With 4 million
wallets, 2 GiB of history, two gaps and three snapshots come to 4.8 GB, and the receipt index to 0.6 GB. Those are worked out, not run.

## What the simulator found

- After a reset, shedding asked for a little at a time, and never got it. History is pruned a block at a time, and the carry's one
  block held the whole outage. A node now asks for twice as much after each two fruitless tries.
- A node with a smaller disk than the rest stopped in the middle of the outage's blocks. The next proof ended beyond them, so it
  had no anchored block to take a snapshot at. It now goes on from a peer's snapshot, and prunes what that leaves behind.

## A short history

Only whole files go, and the last never does. A node with under 64 MiB of batches therefore freed nothing, and stayed paused, since empty blocks would not fill
the file. A node that is short of room now ends the file once it holds 1 MiB, and takes a snapshot when the files behind it are larger than that snapshot.
The file is ended by the next write, so that a batch which is written but not yet listed is never in a file that may go.

## What remains

- A node whose disk is full and holds only one snapshot and the batches after it has nothing that it may delete. It waits for space.
- Empty blocks go on while payments are paused. Their certificates [no longer use up the last of the margin](bugs/certificates-use-up-the-margin.md).

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Writes that do not fit

A snapshot, saved head or index file that does not fit is left unwritten. But a node that is behind deletes batches to make room for a fetched snapshot, if the snapshot shows them settled and its archive has passed them. It then deletes enough more to [store the batches after it](bugs/a-fetched-snapshot-left-the-disk-full.md).

### The steps, by margins

A node gives things up in steps as its disk fills. It always keeps room for the next snapshot, which is about a quarter of a whole snapshot. Beyond that, it counts in *margins* of 512 MiB, or an eighth of a smaller disk.

| The free room beyond the next snapshot is under | The node |
|---|---|
| Two margins | Deletes its oldest history, whatever it is set to retain, unless its archive lacks that history. It takes snapshots early, and merges their files, to free more. |
| One and a half margins | Stops its archive. |
| One margin, plus the size of the unanchored payments | Answers new payments with 429, and goes on voting. |
| A quarter of a margin | Stores and proposes no more batches, and falls behind. |
| An eighth of a margin | Stops voting and taking blocks, eight blocks past its final block. |

Each step ends by itself when a proof lands or space is freed. Once all is final, a node takes payments again if it has 80 bytes of disk for each account and 48 for each order, beside two margins and its copy of the anchor's log. A ledger of under half a million accounts may need 120 for each.

A node with no history left to delete keeps only its newest snapshot, so a joiner on a slow link needs a peer that has room.

A snapshot, saved head or index file that does not fit is left unwritten. If any other write finds no room, as when another program fills the disk, the node starts afresh without exiting, and waits for room.
