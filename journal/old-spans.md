# Proving an order of long ago

## The problem

A wallet with no book must learn whether a dated order has paid before it signs again. The table's proof says so, but a node had the spans for it only in memory: a day's at most, and after a restart only those above the floor. Beyond that, wallets counted all of their key's payments against an archive, which is much of the code that transactions are meant to replace.

## The options

| Option | Outcome |
|---|---|
| A lasting record for every dated order | A fleet of workers would fill the validators' memory. |
| Rebuild spans from stored batches on request | A day at 3,000 orders a second is 260 million records to read, sort and hash. Not built. |
| Write each span once the floor has passed it | **Chosen.** It adds 16 bytes to an order's 162, and the proof keeps its form, since the trail already covers every span that there ever was. |

A span's file has the top and the first record of each 1,024 records. So a proof reads that index and at most a few subtrees of 16 KB, and not the span's megabyte. The proof takes about 3,000 bytes of JSON for each full span, by `BenchmarkProveOldOrder`. A node keeps 16,384 spans at most, which is about 50 MB of proof: four days at 3,000 orders a second, and nearly two years on a quiet chain.

## What was not obvious

- **Saving with each snapshot would lose spans.** On a quiet chain, the first order after a day's pause takes every earlier span out of memory in one batch. So the store looks after each batch that the final state applies.
- **No write waits for a sync.** A start passes again all the spans since its snapshot, so the files are synced only before a snapshot. Nothing in them is trusted, and a proof that meets damage answers 410.
- **The proof is only on request.** A released wallet asks for an undated order from second 0, and reads at most 8 MB. It would have been sent a node's whole history in place of a quick refusal.
- **Only one long proof is made at a time,** since anyone can ask for one that reads every span.
- **A busy node with the default retention writes none.** Its table reaches further back than its history does.

## What is left

A proof needs every span from its date on. A node that takes a peer's snapshot begins again from there, and [an archive fetches what it lacks](bugs/old-spans-are-never-fetched.md). A span that no node has stays lost, since none is rebuilt from batches. The simulator does not keep old spans; the store's tests cover crashes, damage and a failing disk.
