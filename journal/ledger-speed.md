# A microsecond a payment for the ledger

**Problem.** At 200,000 payments a second the ledger has 1 µs of CPU for each, and about 100 ms between a batch's last payment and
its proposal or vote. Building and saving a batch of 200,000 among 4 million accounts took 470 to 580 ms on two cores, all of it
inside that gap. Half of the profile was SHA-256; the rest was a map of touched accounts, a sort, cache misses and the sync.

Figures are from `internal/payments/store`'s benchmarks, on two cores of a shared machine whose 32 cores had a load of 10 to 45.
Traffic is uniformly random. Builds that are compared ran alternately, and a range is over runs.

**Roofline**, for one payment: 300 ns of [hashing](hashing.md); 100 ns for five cache misses (two addresses, two marks and the sender's account)
if they overlap; 60 ns to hand 161 bytes to the page cache; and about 150 ns to sweep 64 MB of accounts three times, for the root,
the head and the final state. That is about 0.6 µs.

## Where it ended

`BenchmarkStream/200000`, in ns of CPU a payment:

| IDs | Execute, hash the body and receipts | Ledger root and record | Move the head | Final state | Kernel | In all |
|---|---|---|---|---|---|---|
| 46 to 48 | 388 to 405 | 284 to 289 | 45 to 56 | 50 to 53 | 119 to 157 | 930 to 1,000 |

`Finish` takes 41 to 43 ms, with its sync, and 85 to 97 ms for a million payments. Unpacking adds 125 ns at each node, and packing 180 ns at one.
Under a heavier load the same steps took up to a fifth longer. The kernel's share reached 800 ns in some runs of an earlier build,
and one profile put most of it in `pwrite`. The likely cause is memory that the virtual machine had never touched; that was not confirmed.

## What each change gains

| Change | Before | After |
|---|---|---|
| Hashing in lanes, deltas in an overlay, and no second copy of the record, together: `Add` of 200,000 | 413 to 476 ms | 244 to 255 ms |
| Executing and hashing as payments come: the wait after the last | 308 to 314 ms (`Build`) | 138 to 193 ms |
| Writing the body ahead: the same wait | 165 to 177 ms | 46 to 51 ms |
| Prefetch instructions in the tree, and reusing a patch's memory: `Finish` of 200,000; of 3,000 on one core | 300 to 314 ns; 1,361 ns | 260 to 287 ns; 1,163 ns |
| Overlapping the overlay's searches: `Append` at 200,000; at a million | 437 ns; 658 ns | 397 ns; 507 ns |

**Deltas.** A change held each account's old and new value, in 36 bytes. It now holds the difference, in 16. That both applies and undoes it, and
a payee's account need not be read. The price is that applying must read what it writes: 10 ms for 200,000 where it was 4 to 5, off the
critical path. The cache of changes grows to 256 MiB at high rates, so the final state can lag 40 s without executing anything again.

**The overlay** files deltas by leaf, with a bit for each account. Most touches are first ones, which the bit settles, and the bits give each delta its
sorted place with no comparisons. A third copy of the accounts, changed in place, would be simpler, but costs 640 MB at 40 million.

**Time.** A draft is begun with the time that it will probably have. Only its soonest and latest expiry need checking at the end, and it is executed
again only if one of them fails.

**Writing ahead** needs no new format. The body goes where its record will be, behind a frame of zeros, which a crash leaves as a torn tail. The trap
is a draft that loses: payers choose its bytes, and those left behind a shorter record could pass for the next one. So the file is cut
and synced before anything else is written.

## The compact form

A payment takes 75 bytes in the benchmark, whose numbers are small, and about 10 more with a random reference and a larger amount. Only anchored
accounts go by index, because a reset can give an unanchored index to another address. The reader says, or the writer guesses, how many the reader has.
The indexes found while unpacking spare execution the hash table. It still compares each address, for about 30 ns, so that a caller's slip can't pay the wrong account.

The disk keeps the full form (on paper). Packing a body would cost more CPU than the 30 to 50 ns that it saves in the kernel, the sync is already
off the critical path, and a stored batch could no longer be read without a ledger, which start-up and the repair of a damaged snapshot do.

## Joining and restarting

| 4 million accounts | Before | After |
|---|---|---|
| Serve and check every piece of a snapshot, on one core | 0.99 to 1.17 s | 0.47 to 0.60 s |
| Install it, with its file synced | 0.85 to 1.31 s | 0.41 to 0.98 s |
| Start from a snapshot | 0.39 to 0.48 s | 0.21 to 0.36 s |
| Start from the accounts file | 0.79 to 1.18 s | 0.49 to 1.08 s |
| Execute 800 stored batches of 3,000 | 1.3 to 1.4 s | 0.81 to 0.84 s; 1.14 to 1.17 s without finding the next batch's accounts on a second core |
| Check and save 800 batches of 3,000: one by one, and in runs of 50 | 5.0 to 6.1 s | 3.8 to 4.3 s |

The last row is far from a large batch's cost, and most of it is the ledger root: 3,000 payments change 44,000 nodes, fifteen each, where 200,000 change two
each. Checking only a run's last root would bring it near the row above. It was not done, because a stored batch counts as checked, and any batch in a
carry may become an anchored tip.

Writing a snapshot's pieces to disk as they come would hide the rest of the install. It was not built: an unfinished file would use the room that a
node keeps for its own snapshot.

## Tried and dropped

- **Huge pages**, which were [taken up later](cpu-per-payment.md). The guess was that page walks were most of a cache miss. With 450 MB in huge pages,
  `Append` took 504 to 515 ns against 448 to 550, and unpacking 128 to 131 against 131 to 153.
- **Drafts on an uncommitted parent** ([patch](alternatives/draft-on-uncommitted-parent.patch)). The parent's deltas lay under the draft's as a second overlay. With a block a second,
  a parent commits long before its child's payments are in order, so nothing called it.

## What the finished store cost

Medians on two cores of a busy, shared AMD EPYC virtual machine with ext4 and AVX-512, without which [hashing](hashing.md) takes about four times as long. Senders and payees are uniformly random, which is the worst case. The sync is included, and signature checks are not.

| Payments in a batch, among 4 million wallets | CPU for each | Wait after the last arrives |
|---|---|---|
| 3,000 | 2.6 µs | 5 ms |
| 200,000 | 1.0 µs | 42 ms |
| 1,000,000 | 0.9 µs | 90 ms |

| | 4 million wallets | 40 million |
|---|---|---|
| Start from the accounts file; from a snapshot | 0.5 to 1.1 s; 0.2 to 0.4 s | 5 s; 2.3 to 7 s |
| Execute 800 stored batches of 3,000 | 0.8 s | 2.5 s |
| Write a snapshot | 0.2 to 0.9 s | 6 to 9 s |
| Live heap, without up to 256 MiB of unanchored changes | 350 MB | 3,409 MB |

```sh
go test ./internal/payments/store -run '^$' -cpu 2 -bench 'Stream|Block' -benchtime 15x -wallets 4000000
go test ./internal/payments/store -run '^$' -cpu 2 -bench Restart -benchtime 3x -wallets 4000000
```
