# What holds fast blocks back

The thin wallets, the migration, fast blocks, collectors, measured waits and suspension were built side by side. Together they failed the tests below, so one commit took them all out, and a later one brought them back. No test below found a lost payment or a wrong answer.

## Failures that repeated exactly

All three were at `c3b95da0`. Every change redraws the seeds, so a pass after a change proves no fix. Each cause therefore has a directed test, which failed before its mend.

### A roll call that never ended

`simulate -signers -group -seed 43` was the known halt after a standby's takeover. The lease had changed hands twice while the signer was restored and wiped, so its holder could not know what the key had acknowledged, and declined the roll call. Its answer now counts together with the other node's. [The signer's page](signer.md#a-roll-call-after-a-takeover) has the options. Seeds 1 to 300 then passed.

The test is `TestARollCallAfterATakeoverEndsOnceBothNodesHaveAnswered`.

### A payment that woke no proposer

In `simulate -transactions -seed 139`, a fresh payment waited 1.6 s with a `block_interval` of 500 ms. The first guess blamed the empty block of a second round that was made as it came, and that was a coincidence.

The payment came while the chain was busy, so it was meant for its owner, and the coming proposer was offered only an older payment. That moved the turn's mark past both. The chain became quiet before the next hand-over, so the payment went to no owner either, and waited for the turn after. A turn now remembers what it was denied, and is offered everything again when that rule lapses. The same goes for nonce payments that a node withholds until it has heard of all voids. The seed's longest wait is now 0.63 s.

The test is `TestATurnIsOfferedWhatABusyChainKeptFromItOnceThatIsQuiet`.

### A follower that filled its own link

In variation 7 of `TestABurstAndAFloodDoNotStallAThinGraph`, a fresh payment waited 4.8 s at a follower on a healed chain. Four commits about rounds and collectors were suspected, and the cause was in none of them.

The follower held up to 888 newer rivals, which it owed to five former upstreams. It sent all of them to all five every 2 s, and again at each change of upstream. That was more than its link of 1.4 MB/s could carry. So its posts queued for seconds, its upstreams seemed idle, and it left them too. Now only the node that was just left or linked to gets all the rivals at once, and the others take turns, at 256 rivals in 2 s. The variation's longest wait is now 1.3 s.

`TestRivalsForFormerUpstreamsDoNotFillAFollowersLink` counted 36,000 repeats in 30 s before the mend, and allows 4,800.

## Seeds with collectors

A fifth of the seeds force collectors on a small set. Half of their links had been made 16 times as fast, after one seed took 3.16 s against a limit of 3.16 s. That is undone, and nothing then failed. Which later change made the room was not traced. Over 600 such seeds of seven kinds passed. So did 626 with the shape that leaves the least room, which has every validator up to 150 ms from every other and no skew of clocks. Their longest wait was 1.8 s, against a limit of 2.8 s.

## Failures of fresh seeds

Every change redraws the seeds, so a failure that few seeds have will still reach CI. Fresh seeds of every kind were therefore run in CI's proportions.

| Kind | Failure | Cause | Mend |
|---|---|---|---|
| `-outages`, 2 of about 90 | A healed quorum made no block for 10 s. | The simulator's. It brought some nodes back and took others away, and within 2 s the anchor suspended those that were back, for their outage. The rest were no quorum of that set, so nothing was promised. | The absent nodes then return, and the clocks start again. `seed-500002-outages.toml` has it. `TestAChainGoesOnIfOneValidatorDiesAsAnotherIsSuspendedAndReturns` holds such a chain to the limit of a rescue. |
| `-quick`, 1 of about 140 | A fresh payment waited 1.9 s, 6 s after the liars had stopped. | A liar had ceded its turns before two nodes and not before the third, and its words outlived it. The two waited for a deputy that had already passed the turn over. A crash in mid-broadcast, or a restart since, could do the same. | The word of a validator that has been silent for 3 s is forgotten. `TestALiarsTwoStoriesSpoilNoTurnOnceItIsGone` |
| `-outages`, seed 8 at `9ed3990e` | No block had payments for 10 s after a reset. | The only way between two pairs of voters was a suspended validator. It fetched no proposed batch, and nodes asked it only after the voters, so three fresh batches lost their rounds. | A suspended validator now fetches each proposed batch, and is asked for it where no linked voter backs it. One that has signed twice is not. `TestBatchesCrossASuspendedValidatorBetweenTwoGroupsOfVoters`. The first mend only had the simulator connect the voters, which narrowed promise 5, and was taken back. |

## The test of 1,000 validators no longer ends in time

It took 15 minutes. With collectors it was stopped unfinished after 40. Every pass of a node's loop looks at every peer, and probes of distance are about half of the messages that start one. Among 100, a reset also costs each node about 1,100 messages, most of them posts to collectors.

With a pass that takes 25 ms of simulated time, it had met its limits on messages and on the time of a block, and had just reached the reset, when it was stopped after 25 minutes. `TestSeeds` took 39 minutes beside the other tests.

It now passes with passes that take no time: see [the cost of a pass](cost-of-a-pass.md).

## Failures on a starved machine

The host took 28 to 51% of the machine's time during these runs, so they may say nothing of the code.

| Test | Runs |
|---|---|
| The scenario `burst` | It failed twice, and passed once with cores to spare. [The load fed the overload, and cores were short](failovers-and-returns.md#the-burst). |
| The scenario `crash-mid-rollback` | The same. The fork block came after 17 s in the failures, and after 0.3 s in the pass. [The judge was wrong](failovers-and-returns.md#the-crash-loop). |
| The scenario `registration-flood` | It failed once and passed twice. |
| `TestNoDebtOfTheLastReleasePaysAgain` | It ran out of its 90 s once. Alone it takes 28 s. |

## Found by the last whole runs

- **An owner's turns kept a dead run alive again.** Its first run was lost, so the others ended the second, whose nonces were ahead. The owner counted that one as confirmed, and each of its own turns took a little from it and renewed its life. It now ends a run of its own that has begun to enter, once a batch with room leaves the rest after the run's usual life. Seed 35 of `TestItsOwnersTurnsKeepNoLostRunAlive` showed it.
- **Three scenarios of the replay revoked about 140 receipts.** The first guess was a lost last block, and was wrong. The load had learnt to notice a reset that no stream told it of, and so sent its 200 rivals while every holder was down. Such a rival wins by design. Before, it had sent none. It now sends them after the replay, so no scenario races rivals against a replay's pause; only the simulator does.
- **A load's job could wait for ever,** if its transaction committed unseen, expired and came back by the replay. That was found by reading, and shown only by a unit test.

## Also left

- Five scenarios are played at a block a second, since they had failed at the default pace. Each has since passed once at that pace, on three or four cores of its own.
- Both floods of registrations overrun their epoch on a machine with several times more work than cores.
- Five scripts of old bugs failed in their rigs or timed out, and four scripts of upgrades did not run.
