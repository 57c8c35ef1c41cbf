# With a small `max_batch`, a replaced payment paid up to 10 blocks after its newer rival came

**Found by** a tester, a model, on four validators with batches of 400 (`overtakes/older-rival-wins-in-backlog`).

**How it showed.** In a backlog, 27 to 31 of 75 replaced payments paid 4 to 10 blocks after their node had taken the newer rival.

**Cause.** Only a void can stand in for a payment that is in a run. At the default size all runs together hold two batches, so that is a race with the next blocks. With a small `max_batch`, [each owner could be 4 s of blocks ahead](cancel-loses-with-small-batches.md), and four owners 16 s.

**Fix.** An owner counts the others' runs too, so that all keep to what blocks take in 2 s, or two batches. Each may still have its stake's share of that, and 64 payments.

**Options that were not built.** Withdrawing a run for a rival would let a client spoil every run for nothing. Letting any rival stand in needs an order among rivals that every proposer can check, and payments carry no date of signing.

**Cost.** None at a `max_batch` of 4,096 or more. A payment that is already in a run still beats a rival that is no void. At first we wrote that into the promise, which is no fix. It stayed open until the stand-ins below.

**Test.** `TestANewerRivalSoonWinsInABacklogOfSmallBatches`. Before the fix 861 payments paid after their rivals came, where it allows 400. The script passed twice.

## Stand-ins

The objection above was wrong. Proposers need no order that they can check, because the run's owner has one, and a run is its owner's word anyway: a hostile owner could have spread either rival.

**Fix.** An owner whose payment in a run is ousted sends the winner to the coming proposers, under the run's name. The proposer checks it and spells it out, and voters put it in the older one's place, as they do with a void. It is part of protocol 8, since an earlier build would draft another batch from the same parts.

| Rule | Older payments that paid after their rivals came, in batches of 100 |
|---|---|
| Before | 259 at a validator, and 321 at a follower (seed 0) |
| The owner tells a turn 750 ms before it is due, as witnesses do | 0 to 171, in six runs |
| It tells a turn before the block ahead of it commits | 0 to 93, in ten runs, all in the batch that was already being filled |

The second rule was a wrong guess. A proposer with a backlog names runs as soon as the block before has committed, which is earlier than that.

**Options that were not built.** Sending each winner to all validators, as voids go, lets 1,024 free posts cost an owner among 150 about 24 MB a block. Sending it as an ordinary offer needs no new message, but a stale offer of the older payment would then look the same.

**What was left.** A stand-in that needs a ration spends its owner's, and waited if none was left, so the older payment could then pay. Otherwise batches would skip it and all its sender's later payments, and a client could waste an owner's credit with no fee.

**Tests.** `TestANewerRivalBeatsOneThatIsInARun`, which was the open bug's test, `TestAProposerTakesOnlySoundStandInsFromARunsOwner`, `TestAStandInWinsInABatchThatIsSentWhole` and `TestARivalStandsInForAPaymentInARunWhileItsOwnerHasTheRation`.

## An empty place

**Fix.** The owner now sends such a rival as *withheld*. The proposer lists its nonce in the part, and voters skip the older payment. A batch that is sent whole drops from each run whatever its stand-ins have ousted. It had let the older one in whenever the proposer's own ration refused the newer.

| Option | Why it lost |
|---|---|
| Send it as a stand-in with no ration | It would use what the batch allows that owner, so free overdrafts would pass the line, and other senders' would be skipped. |
| Withdraw the run | One free post would waste every sender's payments in it. |

**Cost.** The sender's later payments in runs are skipped, for no fee. So its next payment needs a ration even if it is covered, and an owner that loses a chain of over 16 turns wary for a minute. A payer could already make it wary for one fee. The waste was bounded by reasoning, and not measured.

**Tests.** `TestAnOlderRivalStaysOutWhileTheNewerWaitsForARation` replaces the open bug's test, which saw only the pool. `TestASpoiledRunCostsItsSenderARation` and `TestASpoiledChainMakesItsOwnerWary` hold the bounds.
