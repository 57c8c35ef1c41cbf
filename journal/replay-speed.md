# The speed of a deep replay

**The question.** `reset-fallback-small` replays 2.65 million payments on two cores a node, and should end 13 s after their holder starts. It took 22 to 26 s at `c1341519`.

**The answer.** With AVX-512 IFMA it took 10.6 and 11.6 s on a fairly busy machine, and 18.4 s on a very busy one. With only AVX2 it takes 19 s, and the cores are then the limit. With half of the load as transactions it takes about 36 s.

The runs below waited less after the reset and after the replay than the scenario does. The holder had five cores while it piled the payments up, since two could not keep up on a slow or busy machine. It had two again for the replay.

## Where the time goes

These are a newcomer's, on a busy machine with IFMA, from a profile of one run each. The work is the same, so the gain is all in waiting less.

| | `c1341519` | `5c5c4a82` |
|---|---|---|
| From the holder's start to the end | 21.2 s | 11.6 s |
| To the first instalment | 2.9 s | 2.1 s |
| Each instalment, of about 125,000 | 0.85 s | 0.41 s |
| Cores in use meanwhile, of two | 1.0 | 1.75 |
| Core-seconds: signatures | 6.8 | 6.6 |
| The orphans' hashes, and decoding them | 1.1 | 1.3 |
| Making instalments, and moving the ledger | 3.9 | 3.5 |
| The receipts' index | 1.1 | 1.2 |
| New payments, which wait meanwhile | 3.3 | 2.7 |
| The collector | 1.7 | 1.2 |
| The loop, the links and the rest | 1.7 | 1.5 |
| In all | 19.5 | 18.1 |

The machine was twice as busy during the first. On a calm one that build took 22.4 s.

**The limit** is 18 core-seconds on two cores, and 1.7 s for the holder to load and offer its orphans: about 10.5 s. An instalment is now 0.18 s to make, and 0.23 s for three hops, their syncs and the ledger's move. The next orphans are checked during those. There is no long tail, since both newcomers are needed for each vote.

## What was changed

1. **Orphans are checked in slices** of one core and about 5 ms, which their senders take in turn (`jobs.Spare`). The rule is the loop's, so the simulator follows it, and nothing blocks. One queue for all would let a hostile holder's large batch delay an honest one's.
2. **Voters make an instalment while its proposer does.** The proposer sends an *intent* as it begins. A voter makes one for each round, so a liar costs what a second proposal would. Guessing with no message can't work, since the batch depends on the proposer's clock.
3. **Slices leave a build both of two cores,** unless the next instalment lacks orphans. The first rule always gave them half, on the guess that the cores were the limit. They were not: that stretched a build from 0.18 s to 0.36 s while the checks were three instalments ahead, and the cores then idled during the votes.
4. **A build writes and hashes its body beside the ledger's root,** as a draft does.
5. **A build fills its body by a draft's code** (`ledger.Filling`), which hashes transactions' entries together. That took adding entries from half of a build with transactions to a fifth.
6. **A fetched orphan is decoded once.** That saved only a tenth of the orphans' hashing and decoding, where a third was hoped for.

| One run each, with IFMA | The machine's load, of 32 cores | Seconds |
|---|---|---|
| `c1341519` | Under 10 at the start | 22.4 |
| With 1 and 2 | About 40 | 16.7 |
| With 1 to 4 | About 30 | 11.6 |
| All six | About 20 | 10.6 |
| All but intents | From 20 to 76 | 13.3 |
| `c1341519` | About 70 | 21.2 |
| All six | About 80 | 18.4 |
| All but intents | About 70 | 18.6 |
| All, with no limit on slices | About 75 | 19.9 |

The last six were meant to show each change by itself. Intents seem to gain up to 2.7 s, and 3 and 4 together up to 5 s, but the load differed from run to run. None helps much when other programs take the cores.

| A quiet machine with only AVX2, old and new side by side | `c1341519` | `61a17c0c` |
|---|---|---|
| `reset-fallback-small` | 22.5, 22.6, 26.1 | 18.6, 19.2, 23.0 |
| `reset-fallback-escrow`, once each | 20.9 | 20.5 |

## What stands in the way

**Without IFMA** a signature takes about 6.5 µs in place of 2.5, so the same count gives 29 core-seconds, or 16 s. A slice of 8,192 would save about 15% of the signatures' time there, and little with IFMA. It needs a verifier that keeps to one core, and would hold that core for 50 ms, so it was not built.

**With half of the load as transactions** there are twice the entries and instalments. On the busy machine the old build took 53 s and 75 core-seconds, and the new one 36 s and 56. New payments that wait take a quarter of that, with their sweeps, and the collector a seventh. Signatures are only an eighth.

Two of the new builds' four such runs, which had the same seed, also lost one or two payments. The one that was traced is a stop. A stop ends whatever has its short hash of 20 bits and was signed before its batch, and a replay gives it a later batch. The load's busiest sender makes a thousand stops, so about one pair in a run should collide. `TestOpenAReplayedStopEndsALaterSeriesWithItsShortHash` shows that loss in the ledger alone, though the traced stop's twin was not looked for. [Replayed stops](replayed-stops.md) weighs the fixes.
