# The calm tail: a load's first seconds, and the way from `committed` to `final`

**Problem.** [Runs among 150](where-the-time-goes.md#with-deputies-and-batches-that-are-cut-ahead) left two things untraced. Every worst window began in the load's first 5 s. And `final` came 121 ms after `committed` with early cuts, against 87 without.

The figures here are from the debug logs of one run of `40c5d71f`: 150 machines of 4 cores, 750 payments a second from an idle chain, 267 blocks, and views of the anchor that lag by 0 to 4 s. The logs of the earlier runs were not kept.

## From `committed` to `final`

| Milliseconds from the cut | Typical | p90 | p99 |
|---|---|---|---|
| A quorum has committed | 170 | 184 | 194 |
| Its word could reach the leader in site a, by the distances | 199 | 213 | 224 |
| The leader has the proof | 187 | 208 | 228 |
| The member in site c has logged it | 243 | 258 | 284 |
| Half of site a has the entry | 277 | 293 | 319 |
| Half of site d has it | 315 | 331 | 359 |

The member in site d logged each entry about 8 ms after the one in c, and yet that site's nodes had it after 73. The sites had it after 5, 35, 39 and 73 ms, which are their distances from c. **So the last hop is set by where the least lagging validator happens to be.** The lags are dealt anew for each run, 27 ms apart, and only the first three or four hear a member before a peer could tell them. With one in site d too, that site would hear 60 ms sooner. With one in site a alone, site c would hear 60 ms later.

The run that took 121 ms shows the same steps: the first node after 3 ms, half after 37 and nine-tenths after 77. That explains the 16 ms that it lost after the log, and has nothing to do with early cuts. The 10 ms before the log were not explained. No node can do better while its view lags, so nothing was changed.

A later run on the reference cluster had that validator in site a, and site d heard about 80 ms after the first member had logged.

The proof came after the quorum's word in 18% of the blocks, and over 15 ms after it in 1.5%. A prover in every near site would mend that. Taking those delays out of the logs moved the p99 of a window by 0 to 6 ms, so it was not built.

## The first seconds

The first window's p99 was about 30 ms above the next ones'. Two things started late.

**Deputies began after 30 blocks, and not 15.** A validator first said how long its turns take in the same word with which it chose to serve or cede. So on a chain's first load each found nobody quicker, and all offered to serve. Since [an offer outranks a word to cede](reading-deputies-and-early-cuts.md#deputies), the far site went on proposing for 3.6 s. Validators now say their times while the chain is idle. A drawn proposer [cost nothing in this run](kept-turns.md#what-it-costs), but the runs that missed by most had robbed machines and that rule.

**Early cuts began only with the sixth block.** The first five came 155 to 177 ms apart, and the later ones 110. An idle height lasts a second, and so had counted as a slow one.

A rest now counts only against ceding, and a resting height is slow if it ends 0.8 s after it was due. The second block of a load can then be cut ahead. `BenchmarkRush` gave these p99s to the first commit, for nine seeds of a load's first 1 or 2 s.

| From idle to | Before: median, and range | After |
|---|---|---|
| 3,000 a second | 510 ms, 430 to 740 | 490, 430 to 550 |
| 25,000 a second | 830, 740 to 1,030 | 840, 710 to 1,060 |

The medians differ by less than the seeds do. That is the early cuts alone. Deputies still wait for 15 blocks, since one that leaves payments out looks just like an idle chain. So robbed machines keep their turns for a load's first 2 s. Neither mend has run on such machines.

A run on them just before these mends had a first 3 s in which a block took 430 ms from the cut before, against 379 later, and the far site proposed half of them. In those seconds proofs also came 50 ms later, and the members needed 45 ms longer to log an entry. That was not traced.

## A failure that the new draws found

In `TestDeputiesMakeNoFailureCostMore` a payment then waited 2.83 s. A deputy restarted just as its turn began, which ends its word at once. Three of ten validators had passed it over by then, and six voted for the next deputy's block. They waited 1.85 s for the restarted node's prevote, since it was heard, although it said that it could not vote yet. Among deputies, a validator that says so at the present height now counts as out of the round, as one that is gone does. The worst wait there is 1.12 s.
