# A receipt in two reads

## The problem

After the brief's reset among 150 machines, [a storm of resends](bugs/resends-hold-up-new-payments.md) took new payments' p99 to 2.7 s, where the limit is 0.4. A resend took 9 reads among 3 million entries, and one more for each further 260,000. Its limit is a page of the index, an entry and a signature.

## The design

**Resends have workers of their own.** A post is parsed, and then held against the head state and the filters. A payment that is closed there, or that a filter passes, waits for those workers. The rest go to the pool first. The signature of a resend is checked on its own workers too, or 100,000 of them would still hold new payments up for a second or two.

The workers for lookups were not used, since wallets wait for their new payments' receipts there. If the resends' workers have a backlog, only the resends of a post are refused.

**Each run has two Bloom filters.** The one by ID takes 3 bytes a key, which is more than saving reads needs. During a replay a new payment may be held against 30 runs of orphans, and each false pass sends it to wait with the resends. The one by account takes a byte a key. It serves a payment that tries to spend a used nonce, whose rival is found through its sender, and it shortens accounts' pages.

| Where the filters are kept | Why it lost or won |
|---|---|
| Nowhere: each start reads every run | That was the trial. A start would cost all of history. |
| In the run's head | The release before would call such a run damaged, and rebuild the index without the orphans that only the index remembers. |
| **In a file beside the run** | The release before deletes it as an unfinished write. It needs no sync, since its checksum starts from the run's label, and a start makes a bad one again. |

Only the newest 128 MiB are kept, which is over twice the default retention. A search still reads one page of each older run that it passes, so an unknown ID costs more at a node that keeps over 25 million plain payments.

**A receipt is read with no lock held.** An entry never changes, so a search lists its pages under the lock, reads without it, and takes the lock again to ask where the batch stands. Anything unusual falls back to the search under the lock. A call that waits keeps what it has read, so the step from `committed` to `final` reads nothing. A transaction's fee comes in the same read as its lead.

**The disk is asked for a post's entries all at once.** Eight goroutines were tried first, and did little, since a process with two cores blocks in about two reads at a time. On a busy virtual machine, 10,000 reads of cold pages took 0.9 to 1.0 s in turn, and 0.5 s with 8, 32 or 128 goroutines. With `posix_fadvise` for 320 at a time they took 0.1 s, and a sixth of the CPU.

**The table by ID stays in the page cache.** With the filters alone the storm read nearly all of it from the disk, 4 KB at a time.

## What each change gains

One node of two cores was posted 16,000 new payments after a reset of 3 million entries, and then as many resends. Half of each were transactions. **These are single runs on a loaded machine, with a shared disk.**

| Build | The resends took, in s | The new ones | Refused | From the disk, in MB | Longest wait of a new payment meanwhile, in s |
|---|---|---|---|---|---|
| `c1341519` | 2.12 | 0.33 | 8,500 | 73 | 2.22 |
| Workers of their own, filters, and no lock | 1.08 | 0.23 | 0 | 140 | 0.24 |
| The table by ID stays in the cache | 0.82 | 0.18 | 0 | 54 | 0.23 |
| The disk is asked for all at once, twice | 0.63, 0.54 | 0.41, 0.17 | 0 | 31 | 0.19, 0.27 |

A resend now makes three reads: the index's page, the entry, and the entry's checksum, which thousands of entries share. The limit was counted as 0.35 s. **So the resends are within twice that, but still take up to three times what new payments do.** Two workers would overlap their reads with their signatures. But nothing bounds their rate, so a storm could then take both cores from the votes.

Among 150 machines, before the last change, new payments' p99 to `committed` was 1.17 s through a reset with 400,000 resends and 30 kills. Five nodes that took all of one client's resends refused 41,589 of them.

On eight quiet cores, `bad-day-query-storm` had a worst final wait of 0.81, 0.55 and 0.64 s before, and 0.65, 0.64 and 0.76 s with the first change. So its earlier misses were not its own work.
