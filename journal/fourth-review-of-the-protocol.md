# A fourth independent review of the protocol

The review closed the hole that a hostile proposer's large batch left, and attacked the third review's fixes and leads. Times are simulated. Each test in the table failed before its fix.

It did not come back empty. Silent liars could make a carry revoke receipts, and a hostile turn could take 8.9 s. It found no double commit, invalid payment or rollback of an anchored block. So a fifth review is owed.

## What broke

| Test | What happened | Cause and fix |
|---|---|---|
| `TestManyFalseClaimantsDoNotHideTheOnlyTrueOne`, `TestWrongBodiesDoNotCrowdOutTheOnlyHolder` | 24 liars made the carry revoke receipts, against what `docs/promises.md` says a receipt is worth. Both tests existed, and were failing. | A longer wait for large batches was given in `Sources.Retry`, which also means "do not widen". That change and the one that made these tests bite were made side by side. The longer wait now has a field of its own. |
| catchup: `TestSilentSourcesOfALargeOrphanCostOneTimeoutEach` | For an orphan of 131,072 payments, a node asked two peers in the carry's 8 s. So two silent liars could use up that wait. The test stops at the count. | The same change. A carry now keeps the 1.2 s. The price is that a node on a slow link again asks for copies during a carry. |
| `TestABatchOfUnseenPaymentsCostsOneHostileTurn` | See below. | The round's clock stopped for any amount of work, and the work outlived its round. |
| spread: `TestARunOfFailedHostileRoundsLeavesRoomForWhatIsCarried` | Eight failed rounds took the limit on a chain of 200,000 a block down to 20,022. | Each took a quarter off what had been carried. Now only one a height does. The halving of that height's own batch stays, since a cluster that is really slow needs it. |
| `TestAGuestDoesNotChooseWhereAnEmptyNodeStarts` | A guest started an empty node from an old summary or old entries. If those end in a gap of a restored anchor, the node is stranded. The simulated anchor has no gaps, so the test stops at the start. | An empty node now leaves its start to the anchor for 2 s. A node that can't reach the anchor for longer can still be stranded, and must then be emptied. |

## A hostile turn with a full batch

The simulator's large checks of signatures can now take time, one after another. At 15 µs each, a batch of 524,288 takes 7.9 s. Four validators, one seed:

| The proposer sends | Its turn, before | After | Honest payments commit, before | After |
|---|---|---|---|---|
| The batch whole | 7.6 s | 1.7 s | 7.7 s | 1.9 s |
| One part that spells it out | 8.9 s | 1.7 s | 9.1 s | 2.1 s |
| Half of it in its own runs, and a part that names them | 4.9 s | 1.7 s | 5.1 s | 2.5 s |
| Those runs, and no proposal | 1.0 s | 1.0 s | 3.3 s | 1.4 s |

The clock now stops only once a lot of work or less is left. Signatures are checked a lot at a time while the batch is wanted, a run loses its place in line with the round that needed it, and half of each job of runs is shared by origin.

These were weighed and not built:

- **Stop the clock for runs within their origins' bounds.** The third row is within them.
- **Stop it for as much as the chain has lately carried.** A coalition can raise that with valid batches, and payments that were checked ahead of time say nothing of how fast unseen ones are.
- **Learn the allowance from recent rounds' times.** A third of the stake has five turns in nine about one time in seven, and a longer memory would be slow to see a real overload.

Honest proposers lose a few more rounds where cores are short and uneven, but carry about as much. Four simulated nodes at 60 µs a signature were overloaded for 20 s, on one seed:

| Cores that two of the nodes get | Payments, before | After | Failed rounds, before | After |
|---|---|---|---|---|
| All | 422,400 | 418,800 | 0 | 0 |
| Half | 207,200 | 207,200 | 0 | 1 |
| A fifth | 109,200 | 140,000 | 0 | 4 |

What is left:

- **The effect on real machines that are short of CPU was not measured.** An honest proposer must itself check and execute its batch within 1.6 s, so a voter of like speed is about a part behind. `TestVotersThatAreShortOfCoresStillWaitForAnHonestBatch` holds a wait of 3 s for 4,000 payments. If over a third of the stake is more than a lot behind at 1.6 s, the round now fails where it used to commit late.
- **The stop is short, but not nothing.** Worked out at 15 µs, it is 0.12 s for the lot, and up to 0.37 s more behind a job of runs. A proposer that also splits the votes, at round trips of 300 ms, could so reach 2.9 s. The promise's 10 s cover that for about 20 hostile turns in a row. It was not scripted.
- **A valid full batch can still be committed** with the votes of a third that were shown it early, and the rest must then check it. That block holds payments, and the promises now assume machines that check one in 8 s.

## The other leads

- **A proposal's evidence could name an expired fork.** It now passes the same test as a report's. No harm was shown.
- **A late wrong body** costs an honest source only its place in the draw, and its answer is still taken. The two scripts of the first row passed on 24 more seeds.
- **A liar's copy of a run** takes the origin's credit, but its payments still commit, and the origin keeps its stake's window. Read only.
- **Cheap seats as collectors** can make every block wait 1.5 s for votes to go straight, if they fill most of the 256 largest seats. That breaks no promise, but it would also shrink large batches. Read only, and not changed.

The light client's checks of a certificate, the draw's seeds, and the guard's freshness across a summary were read again and held. Early rounds in a carry were not attacked. After the fixes, 400 fresh seeds of random faults and 250 of the coalition passed.

## The rewritten tests

- **`hideOrphans`** is stricter than it was, and caught the first finding.
- **The drip test** fails at 31 validators when the bounds on a pull are taken out. Its case of 4 passes without them.
- **`TestVotersWaitLongerOnlyWhileTheProposersPartsKeepComing`** has its old limits, and fails when a silent stream is given 3 s.
- **`TestLargeSetRelaysEveryShardAndPullsNoBatch`** now also forbids pulled runs, and the proposal's own shards have a test beside it. It waits four more blocks after its validators hang, for batches to grow again. That eases nothing about relays. This rests on reading.
- **`TestEmptyBlocksAreNotProgress`** was failing, since its filter let a packed body through. It now goes by the header's count.
- **`TestDrippedEntriesDoNotKeepAJoinerFromTheSummary`** now waits out an empty node's 2 s first, and demands that the drip spoiled exactly one answer.
