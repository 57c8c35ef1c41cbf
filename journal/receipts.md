# Receipts: an index that a reset does not touch

## The problem

A reset changes the status of 2.4 million receipts, and the carry changes them back a moment later. Stored statuses
would mean two rewrites inside a 3-second budget. The node also has 0.2 core in all at 3,000 payments a second, and an
index by ID and by account has three entries a payment.

So the index maps a key to a place (batch, index), and the status is read off where that batch stands in the chain.
A reset and a carry set one field a batch: 0.4 to 0.6 ms for 800 blocks, 2.5 to 2.9 ms for 3,600.

## Laying out the index

Batches are cut into runs of 262,144 payments. Only 44 bits of each key are kept, and a hit is checked against the
payment itself. There is no write-ahead log: the newest run is in memory, and is rebuilt from the batches after a
crash. Runs are now plain files ([cold-build.md](cold-build.md)). They were first kept in Pebble, and what was open was how. `BenchmarkIndex`, 24 million payments, 2 cores of a busy machine,
the range of three or four runs:

| Layout | CPU a payment | Disk a payment | Longest stall | Random receipt | Unknown ID |
|---|---|---|---|---|---|
| One key an entry ([patch](alternatives/index-key-per-slot.patch)) | 4.9–5.6 µs | 65–68 B | 5.4–7.7 s | 47–73 µs | 38–70 µs |
| Pages, sorted by run (no merging) | 0.8–1.0 µs | 24 B | 0.07–0.46 s | 494–583 µs | 1,034–1,175 µs |
| Pages, merged in groups of 16 runs (chosen then) | 0.9–1.05 µs | 24 B | 0.07–0.45 s | 73–92 µs | 120–166 µs |
| Pages, merged in groups of 64 | 1.0–1.1 µs | 24 B | 0.07–0.09 s | 76–89 µs | 93–104 µs |
| Pages, all merged | 1.0–1.2 µs | 24 B | 0.06–0.11 s | 45–67 µs | 70–102 µs |

A page is one hash bucket of one run, about 64 entries. Pebble's cost is by the key, so pages cut it fivefold. The
stall is the longest that one block kept the indexer busy, with blocks arriving back to back. It comes from writing a
run, which is done after that block is announced. We did not look into the two of 0.45 s.

Merging everything reads fastest, but old pages then lie between new ones, so pruning can't be a range delete and
compaction never finishes with old data. Groups of 16 prune in steps of 100 MB. The price is that a search grows with
what is kept: 70 µs for an unknown ID at 11 million payments. A new payment never pays it, since an unused nonce and an
expiry later than every orphan's show that no old run can hold it.

We expected merging to cost much more than it does at these sizes, and to need Bloom filters and ingested tables.
Neither was built, since 1 µs a payment is 0.03 core at 30,000 a second.

## Saying "dropped"

A used nonce with no receipt proves nothing on a node that has pruned. The first plan was to track where history is
complete. It was simpler to demand the evidence: find the other payment through the sender's index, and say `replaced`
only if it is there and anchored. If it isn't there, the answer is 410. The same payment is then the proof.

A payment that expires usually has its nonce used later, when the wallet pays again. The reason must not change then,
so it is `expired` whenever the rival's batch is dated past the expiry.

## What went wrong

- The index needs each chain in order. After a restart, orphans are announced before the blocks that they descend
  from, which would have put a carried batch ahead of its parent. Orphans are now indexed with their ancestors.
- The model test passed first time, so we broke the code in 14 ways to test it. Five breaks went unnoticed, mostly
  races between the ledger, the indexer and a client. Each now has a test in `races_test.go`.
- The fuzzer found that a stored key of the wrong length crashed a search.
- Parsing payments by hand was meant to be several times faster than reflection. It is 2.1 µs against 3.5, beside 15
  for the signature. It stays because each error names its field.

## Storms

Refusing a lookup costs about as much as answering it, so 429 alone would not protect voting from a client that never
rests. Calls over the rate are paused first. That is reasoning, not a measurement: our storm stayed under the rate.
With 30,000 queries a second around a 25-block reset on five nodes (GOMAXPROCS=2, not pinned), the reset wait was 1.06,
1.08 and 1.10 s, against 1.07 s in one run without.

## What the finished index cost

On a shared AMD EPYC virtual machine:

| The receipt index, holding | 12 million payments in blocks of 200,000 |
|---|---|
| CPU a payment | 0.18–0.21 µs |
| Disk a payment, freed as the batches are pruned | 24 bytes |
| Go heap | 45 MB |
| From a commit to its announcement | 3 ms |
| Finding a random receipt's place; finding that there is none | 22–23; 42–47 µs |
| A reset and a carry of them all | under 1 ms |

`go test ./internal/payments/history -run '^$' -bench 'Index/60x' -benchtime 1x -cpu 2`, the range of three runs, with the files in the page cache. A search makes one read for every 262,144 or more payments that it passes.
