# What holds fast blocks back

The thin wallets, the migration, fast blocks, collectors, measured waits and suspension were built side by side. Together they fail the tests below, so one commit took them all back out: "Take the thin wallets, fast blocks and suspension out until their tests pass". Reverting that commit brings them back, with their pages of the journal. No test below found a lost payment or a wrong answer.

## Failures that repeat exactly

All three are at `c3b95da0`. The first passed at `bb6e18bf`, where no seed of the other two saved a failed plan either. Every change redraws the seeds, so a pass after a change proves no fix.

| Test | How it fails | What is known |
|---|---|---|
| `TestABurstAndAFloodDoNotStallAThinGraph`, variation 7 | A fresh payment waits 4.8 s on a healed chain. | Not traced. |
| `simulate -transactions -seed 139` | A fresh payment waits 1.6 s, with a `block_interval` of 500 ms. | The payment came just as an empty block was made, in a second round. The next proposer was not woken by it, and made an empty block at the idle beat. The one after took it. |
| `simulate -signers -group -seed 43` | A roll call never ends. | It looks like the open halt after a standby's takeover, which `TestOpenARollCallWaitsForEverAfterATakeover` shows. That was not confirmed. Seeds 44 to 83 pass. |

The simulator's other 557 tests passed. So did the race detector and the mutations, after four mends that were each checked alone.

## The test of 1,000 validators no longer ends in time

It took 15 minutes. With collectors it was stopped unfinished after 40. Every pass of a node's loop looks at every peer, and probes of distance are about half of the messages that start one. Among 100, a reset also costs each node about 1,100 messages, most of them posts to collectors.

With a pass that takes 25 ms of simulated time, it had met its limits on messages and on the time of a block, and had just reached the reset, when it was stopped after 25 minutes. `TestSeeds` took 39 minutes beside the other tests.

## Failures on a starved machine

The host took 28 to 51% of the machine's time during these runs, so they may say nothing of the code.

| Test | Runs |
|---|---|
| The scenario `burst` | It failed twice, and passed once with cores to spare. The load's new failover resends much more, which may be why. |
| The scenario `crash-mid-rollback` | The same. The fork block came after 17 s in the failures, and after 0.3 s in the pass. |
| The scenario `registration-flood` | It failed once and passed twice. |
| `TestNoDebtOfTheLastReleasePaysAgain` | It ran out of its 90 s once. Alone it takes 28 s. |

## Also left

- A second reader found two tests whose timing was changed after a failure. Seeds with `gather_from = 1` got quicker links, and five scenarios are played at a block a second.
- The audit has not run since the anchor's stale read was mended, and its last run failed.
- Five scripts of old bugs failed in their rigs or timed out, and four scripts of upgrades did not run.
- Suspension for signing twice is the commit `a31ea897`. It is in the history and not in the code, and the audit has not judged it.
