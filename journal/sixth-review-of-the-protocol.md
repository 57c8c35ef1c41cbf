# A sixth independent review of the protocol

This short review took the newest changes: the status that says a ledger is replaying, the surge rule, the streamed backlog at the end of a carry, and the lock on an empty block. Times are simulated.

It did not come back empty. Under a third of the stake could break the bound on hostile turns that follows promise 5. It found no break of the five promises themselves. So a seventh review is owed.

## What broke

The fifth review measured a lock on an empty batch with one liar. Many small liars did far more harm. They show the batch to just enough honest voters for a prevote quorum, and all claim to hold it. The next round needs the other honest voters, and those need the batch's header. Each asked one claimant at a time and gave it 400 ms, so two liars in a row failed the honest round too. Passing over a silent peer is no help when there are dozens.

A voter that lacks the header of a proposed batch now asks claimants with over a third of the stake at once. That costs one small request to each of them, and only when a header is missing.

| Test, with round trips of 150 to 300 ms | Before | After |
|---|---|---|
| `TestFalseHoldersOfALockedBatchCostNoSecondRound`: the second turn of 16 liars among 24 | 4.7 s, and three rounds | 2.7 s, and two |
| `TestPaymentsCommitInTimeAfterARunOfHiddenHeaders`: a payment behind five turns of 40 liars among 60, where 22.5 s are promised | 29.3 s | 15.6 s |

Five such turns in a row, each followed by an honest one, come about once in 2,000 heights, so this was much easier than the fifth review's attack. Among 24 validators the same run took 19.9 s and kept the promise, since fewer voters had a chance to draw two liars.

**A turn can still take over 2.5 s,** as the promises say. At a steady 300 ms, with 8 to 24 liars, with and without false claims and a rival batch, the third and fourth turns of a run took 2.8 to 3.0 s. The first two together took at most 6.6 s, of which up to a second is the wait for the first one's due time.

The first guess was that false claims would lengthen the turns of a single liar. They did not, since it is passed over after one try.

## What held

- **A false `Replaying`.** The simulator's liars never set it, and its random faults never slow a ledger. For one sweep both were added, with each start holding the ledger back for up to 3 s. 700 fresh seeds of random faults and 200 of the coalition passed. That change was not kept, since it would alter the seeds that once failed. By reading, the lie gives nothing that a claim to be behind did not: it shortens the liar's own turn, and sends payments to the next proposer.
- **The surge rule,** by reading. A hostile proposer can raise what is spelled out, but that only brings back the older threshold.
- **The backlog at the end of a carry,** by reading. Its 700 ms count from the start of the round, so no flood of runs can extend them.
- **Barred liars,** by reading. A run passes from one barred sender to the next until it reaches its origin, and each copy is charged.

One lead is open. The body of a locked batch with payments is still pulled from one backer at a time, so liars can probably fail a second round that way. That block holds payments, so the cost does not add up over a run. No script has tried it.

## The rewritten tests

| Test | As strict as before? | What was done |
|---|---|---|
| `TestLargeSetRelaysEveryShardOfABatchThatIsNotStreamed` | For shards, yes. But its old workload, a pile at the proposer, was left with no test. | `TestLargeSetCommitsAPileAtTheProposerAndPullsNoBatch` plays that workload. |
| The quiet origin in `TestAnOriginSpreadsOnlyWhatBlocksTakeAndSendsALostRunAgain` | No. It must stay quiet at 203 payments and not at 1,023, as the surge rule intends, which left the limit of 1,024 unchecked. | `TestAQuietOriginSpreadsAtItsLimitAndNoSooner` checks both sides of each limit. |
| `TestSeeds` | With the `faults` tag, yes. The default run has every assertion on half the seeds, and CI plays the other half only on 16 cores or more. | Nothing. |
| `TestLocksOnEmptyBlocksKeepToTheTimeForHostileTurns` | It allows about 2.9 s a turn. Its first demand of 2.5 s can't pass: three of its four cases take 2.52 to 2.58 s. No test held the 3.1 s that the promises state. | `TestLocksOnEmptyBlocksKeepToTheStatedTimeAtTheLongestRoundTrips` does, and measures 2.8 s. |
| The audit's rule for overload | Each loosening followed the manual of its day. But a node is now congested only after a full queue has stood, and the rule still excused any 429 for 12 s after any 2 s wait. | It now also wants 256 payments to have waited in those 12 s. |

To weigh that rule, a false 429 was added to a real record in each second in which a node had under 100 payments waiting. The old rule caught 169 of 448, and the new one catches 409. The saved record came from older nodes, whose refusals the new rule rejects, so it was made anew with the same command. `audit/run` passed with the new rule on seed 12.
