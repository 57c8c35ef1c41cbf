# CPU for a payment on separate machines

**Problem.** On 48 two-core machines in three regions the cluster held 125,000 payments a second and overloaded at 150,000. The target is
200,000 with a p99 under 2 s, and 3.5 µs for each further payment. Signatures took 38% of a validator's CPU, and nothing else took over 8%.

All figures are from the same 48 virtual machines (AMD EPYC, Zen 5), with 4 million wallets and huge pages set to `madvise`. Each is one run
of 20 to 35 s unless it says otherwise. CPU is the mean of the three regions' median validators, without the network's tunnel, and runs differ by about 0.2 µs.
From the third change on, most runs had debug logs and a profile on every node.

**Roofline.** A signature takes 1.25 µs on one of these machines at its best. Mostly it took 2.3 to 3.6 µs with nothing else running there,
probably because each core's other thread is busy. With [1 µs for the ledger](ledger-speed.md), slowed likewise, about 4.5 µs is the floor here.

## What each change gains

| Change | Measured | Before | After |
|---|---|---|---|
| Large appends pass the page cache | CPU at 125,000 a second | 7.1 µs | 6.3 µs |
| Huge pages under the ledger, and more room for garbage, together | The same; then at 170,000 offered | 6.3; 6.6 µs | 6.2; 6.2 µs |
| Runs' senders are found by their places, and runs are pruned by a batch's picks, together | The pool's account reads, as a share of CPU | 4.9% | 1.2% |
| Applying a change fetches ahead | Its share | 1.9% | 1.1% |
| Unpacking fetches ahead | Its share, which is within the noise | 1.7% | 1.5% |
| A body's memory is used again | Filling and growing bodies, at 175,000; all CPU | 6.8%; 5.6 µs | 1.2%, and 3.2% in a run that fell behind; 5.4 µs |
| Windows of at most 8 bits | A signature in lots of 2,048, on seven machines | 9 bits | 3 to 8% less |
| A sum's terms are fetched together | A signature in lots of 2,048 and 8,192, on five machines | | 1 to 10% less |
| The same, in the cluster | Additions to buckets, as a share | 22.6% | 19.8% |

**Fresh pages were the largest waste.** `pwrite` took 7.5%, and I expected that to be copying. A kernel profile put 12% of the process in clearing and
handing out new pages, and 0.2% in the copy. That is about 3 ms for each MB that the machine has not touched lately, likely because the host must find it too.
So storing the compact form could have saved half at most. `O_DIRECT` needs no new format and no pages at all. Only whole blocks of an append go that way, through
an aligned buffer, and the sync that follows is unchanged. The price is that the first read of a batch or an index comes from the disk.

The heap pays the same price as it grows. Room for two seconds of garbage made the process grow by 500 MB during a rise in load, which cost more than it
saved, so the room is one second and at most 256 MiB. A body of 30 MB seldom finds a gap in the heap, so a finalizer hands it to a later draft.
Counting references would free it sooner, but one slip would change a batch under its reader.

Huge pages had [gained nothing](ledger-speed.md#tried-and-dropped) on one machine, and their gain here was not measured apart from the collector's room.

## What did not pay

| Idea | Result |
|---|---|
| Wait 50 ms and not 15 for larger lots of signatures | From 2,048 to 4,096 a signature costs 7% less to 7% more, 2% less at the median. The cluster showed no gain. |
| Remember each sender's square root ([patch](alternatives/lanes-remembered-keys.patch)) | With every key known it saves 13% of a signature on the development machine, and 9 to 11% on two of the cluster's. On three slower ones it saves 2% or less, and a new key costs 9 to 14% more. It takes 160 MB. |
| Fetch buckets one step ahead and not two | From 8% less to 3% more. |
| Fetch a part's payments together as they are gathered | Gathering took 3.9% beside 4.0%. |
| Skip execution's check of the places | It would save 1.4%. It stays, since it keeps a slip from paying the wrong account. |

### Hints for senders' keys

This second try at the square roots ([patch](alternatives/lanes-hints.patch)) keeps y + x for each key, in 32 bytes that are fetched two stages ahead. A hint is tested against the
curve and the key's sign at each use, so it needs no lock, and the keys without one are packed into whole groups. To keep a quiet node under 600 MB, the table is made
after 4 s of 20,000 signatures a second, and dropped after 60 s of fewer. True, zero, random, flipped, stale, torn and mirrored hints all gave voi's answers, and the tests fail if either check is taken out.

These figures are CPU time on one Zen 5 that other work kept busy, and none is from the cluster. The first table has five runs, each the median of 100 turns with the old code, which took 1.4 to 2.2 µs.

| A signature in lots of 2,048, beside the old code | Warm caches | After a sweep of 96 MiB |
|---|---|---|
| Every key known | 12 to 15% less | 12 to 14% less |
| No key known | 7 to 12% more | 10 to 11% more |
| No table | 2% less to 1% more | 0 to 3% more |

Then an old and a new validator ran side by side in one chain, four times, changing places. A third took all posts, which were the usual load of 50,000 a second from 4 million wallets.

| | Old | New | Change within a run |
|---|---|---|---|
| CPU a payment, in the first 70 s | 6.44 to 6.79 µs | 6.67 to 6.88 µs | 0.09 to 0.23 µs more |
| In the second 70 s | 6.45 to 6.67 µs | 6.17 to 6.49 µs | 0.13 to 0.35 µs less |
| In the third | 6.41 to 6.56 µs | 6.21 to 6.32 µs | **0.20 to 0.29 µs less**, or 3 to 4% |
| Peak memory | 592 to 611 MB | 790 to 792 MB | 180 to 200 MB more |
| Peak memory in two runs of 45 s at 3,000 a second | 463 and 464 MB | 447 and 464 MB | No table is made |

In profiles of the last 140 s, squaring fell by 0.27 µs a payment, and finding and testing hints took half of that back. So signatures fell only from 2.24 to 2.11 µs. The other 0.11 µs
was spread over the rest of the node, and its cause was not found.

**It is not kept.** The gain is real, but would take 4.2 µs to about 4.0. Sparing every key's root at no cost would give about 3.8, by the profiles, so the idea can't reach 3.5. It takes 200 MB, about 350 lines and a mode with three thresholds.
And the first 3.5 million payments of a burst cost more, just when a node has least to spare.

## Where it ended

| Offered a second | Committed | p99 in each region | CPU a payment |
|---|---|---|---|
| 150,000 | All | 1.46 to 1.54 s | 5.6 µs |
| 175,000, before bodies were used again | All | 2.8 to 3.0 s | 5.6 µs |
| 175,000 | All | 1.6, 1.7 and 2.8 s | 5.4 µs |
| 175,000, with every change | 164,000 | 5.1 to 9.1 s | 5.8 µs |
| 200,000, in two runs | 184,000; 168,000 | 5 s or more | 6.1; 6.3 µs |

So 150,000 holds, 175,000 depends on which machines propose, and the target is missed. Between 30,000 and 150,000 a second, **each further payment costs 4.2 µs** (0.33 and 0.84 core).

One run held 150,000 for 105 s, through a reset that discarded 3.3 million payments, and lost none. Its steady p99 was 1.5 s and its replay took 0.3 s, but its
**reset wait was 3.0 to 3.1 s**: live payments were late off and on from just before the deadline until 35 s after it. The cause was not looked into.
Its first 16 s, at 30,000 with no warm-up, had a p99 of 2.1 to 2.2 s.

**The slowest machines set the limit.** At 175,000 the median machine is a third idle, and two or three are full: they check signatures 35% more slowly and lose
5 to 17% of their time to the host. Their clients are more than 1% of all, so they decide the p99. When one proposes, its block takes up to 2 s,
and the next four or five are late too. On such a machine the tunnel takes another 0.4 core. In the median validator, signatures are now 46% of the CPU, execution and
its hashing 15%, HTTP 5%, links 5%, and gathering, unpacking and history 3 to 4% each.

**Overload.** Offered 350,000, the cluster committed 132,000, which is 72% of the 184,000 that it committed when offered 200,000. Bytes for each payment doubled, and
3 million payments had not committed 12 s after the load ended. Memory grew by a gigabyte, which alone costs each node about 3 s.

**Most clients on five nodes.** At 100,000 a second the p99 was 1.5 to 1.6 s, and the median validator sent 165 to 175 bytes for each payment, over the 160 that are allowed.
