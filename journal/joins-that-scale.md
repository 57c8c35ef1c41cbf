# Joins that scale

## The problem

A joiner needed the accounts file, though it then threw that state away. A crash lost its download. Peers deleted its snapshot after ten newer ones. And with a third of the stake cold, payments committed in 3 s but were final only after 23, since the anchor waits for the borrowers to verify the orphans.

## The choices

| Question | Lost | Chosen |
|---|---|---|
| What does a joiner with no accounts file start from, on a chain with no snapshot? | Every node takes one at its first final block, which costs every chain a write that few need. | A node that serves none takes one when asked. That first snapshot may have a single source. |
| What is trusted after a crash? | A list of the pieces' hashes, which needs ordered syncs. | Nothing. Each piece is stored in its place with its path, and verified again. The same file becomes the snapshot, which saves writing it at the end. |
| How does a slow download end? | Edits from the old snapshot to each newer one, in rounds. | A pin is bounded by the bytes of history that it holds back, and not by a count. A link that is too slow for that bound could not follow the chain. |
| How does a borrower get the checkpoint's state? | Undoing the orphans, which can't bring back forgotten orders. Fetching that state first and the loan as edits, which puts the edits before the first commit. | As edits to the loan, checked against the anchored root. |

The losers were weighed on paper only.

A real follower was killed after its source had sent 359 MB of a 480 MB snapshot. It fetched 128 MB more, and later started from that file. With every spare node made to lack the accounts file, 400 random seeds of the simulator showed 30 stops, all because such a node counted the genesis batch as held. After that was mended, one seed in 500 failed: its old set was dead, so no node had a ledger.

## The cold third

Two warm validators and one cold one with 37% of the stake had two cores each, on four cores of a shared machine. Round trips were 80 ms, links 1 Gbit/s, and views of the anchor did not lag. About 2.55 million payments were rolled back. Old and new ran alternately.

| 4 million accounts | Reset wait | Worst final wait |
|---|---|---|
| Before | 3.93, 3.19, 3.19 s | 15.3, 14.7, 15.6 s |
| After | 3.36, 3.12, 3.25 s | 9.4, 9.4, 9.8 s |

Two changes made that gain. They were not run apart, but the logs of an earlier pair of runs part them. The borrower used to rest for 3 s before any block had been late, and now rests for one block, which saves 2 s. Its window of 100,000 payments left the cores idle for round trips, and with 300,000 the orphans took about 5.5 s in place of 8.5. With no first rest at all, one run gave 3.78 and 10.0 s.

| 50 million accounts, one run each | Reset wait | Worst final wait |
|---|---|---|
| With edits | 30.8 s | 57.6 s |
| And a large loan is saved only after a minute | 28.2 s | 43.5 s |

In the first, the borrower wrote 2.4 GB of a loan that was about to end, and the snapshot took 19 s in place of 6.6. **The second still misses the targets of 24 and 30 s.** `BenchmarkColdJoiner` gives the floor of this design on two cores:

| Step | In that run | Alone |
|---|---|---|
| Fetching the loan, and building its index and tree | 27.3 s | 19.2 s of link, and 2.5 s |
| Applying and checking the edits, and building that state | 6.6 s | 3.3 and 1.8 s |
| Verifying the orphans | 9 s | 6.6 s, without their signatures |

That is 34 s before any round of consensus. To go lower, the index and tree must be built while the pieces arrive, and the two states must share them. The second build also runs on the Ledger lane, where it held blocks up for 2 s.

## Building while it downloads

Three changes followed. The hashes that verify a piece are kept as the tree's leaves, and its addresses go through the index's first pass at once. The checkpoint's state [inherits the loan's index](memory-at-the-peaks.md) and the hashes of its addresses. And the orphans are fetched and checked while that state arrives, where only the first 300,000 used to be.

`BenchmarkColdJoiner` ran once for each build, at 50 million on two cores of a shared machine. It shows the first two changes apart.

| Step | Before | After |
|---|---|---|
| Accepting the loan's pieces, which the link hides | 7.6 s | 7.5 s |
| From its last piece to a usable state | 3.0 s | 0.4 s |
| Accepting the edits | 4.3 s | 2.6 s |
| Installing that state, on the Ledger lane | 2.0 s | 1.0 s |
| Executing the orphans | 7.5 s | 6.7 s |

**Much of the old miss was the test's own doing.** The proxy keeps at most 2 MiB on its way over one throttled link. With 40 ms each way, two lenders could send only 105 MB a second. The shipped scenario has four, and the runs below have two at 25 ms. The earlier runs also gave the joiner two cores, where the scenario gives it eight.

Old and new then ran side by side, three times, on a quiet machine without IFMA. Each cluster had two warm validators and a cold one on ten cores, and a third cluster shared their disk. Views of the anchor did not lag.

| 50 million accounts | Reset wait | Worst final wait |
|---|---|---|
| Before | 23.3, 21.4, 22.0 s | 40.7, 30.9, 30.8 s |
| After | 23.6, 21.2, 21.2 s | **38.3**, 29.7, 29.4 s |

So with eight cores the changes gain only 1.2 to 2.4 s, and one run in three misses 30 s. The loan takes 20 s, the checkpoint's state 5 or 6, and the orphans about 4. In the first run that state took 12 s in all three clusters. They were writing 2.4 GB each to one disk, which is the likely cause. With two cores a node, all on four busy cores, one run of the new build took 24.3 and 42.3 s.

The next step would be to execute the orphans before the snapshot's file is on disk.

With 4 million accounts, two cores a node and no IFMA, the cores are the limit: the orphans' signatures alone take about 10 s. Two guesses were tried there, twice each, and neither was kept.

| | Reset wait | Worst final wait |
|---|---|---|
| Before | 3.2, 3.4 s | 18.3, 19.2 s |
| After | 5.0, 3.5 s | 18.6, 17.6 s |
| With two jobs that check orphans at once | 3.4, 3.5 s | 17.9, 17.0 s |
| And a rest of 1 s after a late block, in place of 3 | 6.2, 3.5 s | 18.1, 17.9 s |

At 50 million the two together gave 36.9, 32.1 and 30.5 s.

## A run that showed something else

Eight warm and four cold validators ran on a quiet machine of 32 cores, with the payments squeezed into 34 s at 80,000 a second. That load ended only seconds before the deadline, and left a backlog. In three runs each, the reset wait was 11.7, 6.6 and 8.5 s before, and 8.7, 9.0 and 7.8 s after. The worst final wait was 29.7, 27.4 and 27.0 s before, and 27.6, 23.8 and 21.9 s after. That build had no first rest. So behind a backlog, where late blocks make the borrowers rest, finality is still far from 12 s. `reset-cold-third.toml` itself was run only at a fifth of its size.

## The two schedulers that stay

`spread/pulls.go` asks for many runs in one message within a part of a round, and `archive/take.go` times whole stretches from sources that include HTTP. [The one way to transfer](one-way-to-transfer.md) asks for one thing in each request, from a peer. Moving either would add a mode to it and delete almost nothing, so neither was moved.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### When a follower skips without waiting

A node learns no receipts from the blocks that it skips. So a follower that has history skips only when no peer serves the batches, [after waiting as an archive does](../docs/storage.md#the-archive). It does not wait if every validator says that it lacks them, if its disk is full, if it has just skipped and is still behind, or if it is a leaver that is still needed.
