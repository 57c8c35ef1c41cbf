# Summaries of the anchor's log

**Problem.** The anchor, every node and every verifying wallet folded the whole log in memory. With a proof every 2 s,
a year cost a node 7.8 GB and a restart of 131 s, and a wallet 5 GB to check its first `committed`.
[The figures now](#costs-by-age) are below.

## What each part gains

| Part | Gain by itself |
|---|---|
| Signed terms | A wallet reads no log: 14 KB for 150 validators, most of it a set that it fetches once. |
| The anchor starts from its summary | Its restart and memory stop growing. The log's files are unchanged, so the migration only adds three caches. |
| Nodes forget with their history | A node's memory follows `storage.retain`, and not the chain's age. |
| Empty nodes start from a summary | A join reads about two hours of the log. |

## Decisions

These were argued, and only the chosen option was built, so the others have no figures.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a summary reach nodes? | As a fourth kind of entry; beside the log | Beside. Programs that follow the documented entries, and the audit, would refuse a new kind. |
| How new is it? | The present state; one that trails | It trails by 4,096 batches and 70 minutes. A present one must also carry each fork that is being carried, every set that signed an orphan, and the headers of whatever snapshots peers have, which the anchor can't know. A trailing one holds one fork and one set, and ordinary entries bring the rest. It costs a joiner 1.5 MB. |
| Counted in what? | Entries; time; batches | Batches, since snapshots are. A stalled chain would otherwise summarize past every node's newest snapshot. The price is that a stall adds an entry an epoch to memory until it ends. |
| How is it shown to extend a reader's log? | A Merkle consistency proof; the anchor's signature on the reader's own hash | The signature. The enemy is an anchor that was restored and then signed something else, and that one signs its own, different hash. A tree defends against an anchor that lies, which decides finality anyway. Peers could not serve such proofs either, without the whole tree. So a node that returns after its part is gone needs the anchor, which it needs before it signs in any case. |
| What does a log say of what it has forgotten? | An error from each method; an answer that is safe | A safe answer, since about forty callers take cursors and forks from peers' messages. An old cursor gives the oldest set held, which fails the block's set hash unless it is the same set. An old deadline is 0, so its orphans have expired. |
| When may a node skip? | At any time; only when each of its blocks is anchored | The latter. A summary does not say where old forks were cut, so the node could not tell its discarded blocks from anchored ones. With the rule taken out, the simulator reports `final` receipts for discarded blocks, at seeds 628, 647 and 676 among others. |
| Does every returning node skip? | Yes; only one that would prune the gap anyway | The latter. A node that replays the gap needs its proof entries, or each receipt there has a proof of thousands of batch headers. |
| Old keys' nonces | An embedded store; 4,096 linked lists in an append-only file | The lists. They run on the simulator's disk, and a crash can't spoil a row that a saved start names. |
| Does the wallet's head carry the whole set of cursors? | Sign every live set; sign the one asked for | The one asked for. A flood has 5,000 live cursors. |

## What it costs

Validators used to be a full backup of the anchor. They now hand back a summary and the hours after it, so an anchor that
loses its disk and its backups has a gap. Keeping every registration at every node would close the replay of departed keys
in that gap, but would grow with age. [A floor on nonces](third-hunt-for-false-answers.md) closed it later.

A proof of a payment that a reset carried holds each batch header up to the carry block's tip: 800 of them are about 280 KB.
That does not grow with age, and shortening it needs a link between batches that stored headers don't have.

## Wrong guesses

- With files of 4 MiB, a node's restart read back a summary that it had forgotten: 2.2 MB of heap on day 1 and 3.1 MB on day 3, by where the file happened to end. Files of 512 KiB gave 2.17 MB at every age.
- Random seeds were expected to catch a summary that ends in a carry. With that rule taken out, none failed in a run of 70 s, so it has a directed test. The first form of that test passed without the rule too, because a second summary had replaced the wrong one.

## The rest

The maps of the node, the anchor and the client were listed and searched for what empties them. Only the log was aged by running it.

| What | Finding |
|---|---|
| The anchor's barred provers; the gatherer's barred links | Each kept every key that had ever misbehaved. Both now let go. |
| Departed keys, epochs, fork terms, anchored headers | They went with the log. |
| Blocks, batch headers, the receipt index | They go with `storage.retain`. A batch counts as 4 KiB, so an idle chain keeps 524,288 of them, and the log that proves them. |
| Resets; evidence | Capped at 1,000 and 2,048. A new case [displaces an old one](third-hunt-for-false-answers.md). |
| Peers, their held votes, pings, offers, quotas | Dropped with the link, the set or a timer. |
| Metrics' labels | Only routes and status codes are kept between scrapes. |
| The wallet's record | Rewritten once it is four times its open payments. |

## Costs by age

`go run ./bench/age` writes the anchor's log of 150 validators, with a proof every 2 s, one validator replaced every 10 minutes and a reset every hour. The anchor's code and a node's copy of the log take it in, on real files, and the node keeps 70 minutes. There is no ledger, so the figures are the log's share of each cost. Each age is measured an hour after a [summary](../docs/anchor-protocol.md#summaries), since what is held rises and falls between two.

| | A day | A month | A year |
|---|---|---|---|
| Entries; resets | 48,814; 26 | 1,350,914; 721 | 16,402,902; 8,762 |
| A node's heap; open files; disk | 2.17 MB; 4; 1.8 MB | 2.17 MB; 4; 1.7 MB | 2.17 MB; 4; 1.9 MB |
| A node's restart | 25 ms (16–48) | 23 ms (15–55) | 23 ms (13–55) |
| The anchor's heap; open files; disk | 2.31 MB; 4; 18 MB | 2.31 MB; 3; 518 MB | 2.31 MB; 3; 6,325 MB |
| The anchor's restart | 28 ms (17–57) | 19 ms (12–27) | 25 ms (18–39) |
| A new node reads the log over HTTP | 1.53 MB; 41 ms (30–53) | 1.54 MB; 38 ms (26–65) | 1.56 MB; 36 ms (28–56) |
| A wallet gets and checks its first terms | 14.2 KB; 0.9 ms | 14.3 KB; 0.9 ms | 14.3 KB; 1.0 ms |
| The log's first 2,048 entries, from disk | 15 ms (9–23) | 13 ms (9–21) | 12 ms (8–21) |

Times are the median and range of 41 tries with a warm file cache, in one run on four cores of a busy machine, so they vary by more than age moves them. The whole run took 9 minutes and at most 65 MB of memory.
