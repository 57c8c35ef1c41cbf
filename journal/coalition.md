# An adaptive coalition in the simulator

## The problem

100,000 seeds passed at `a82e196`, yet hand-written scripts halted that commit for good with one validator of four, and split it with one liar and one restored disk. The simulator's Byzantine validators rewrote each message at random. Every one of those attacks needs several choices that agree with each other and are repeated round after round: who gets a vote, which vote, and after what. Independent coin flips never make them.

## The design

`internal/lab/coalition` decides, and the simulator only carries moves out, through two small interfaces. `World` is what a hostile program has: its keys, its links and a timer. `Fate` is what it has only before the network heals.

| Choice | Why | The alternative, not built |
|---|---|---|
| One *line* plays every round of a height | An attack is a cycle. A line is about a dozen small choices, so a cycle costs one lucky draw, not one a round. | A fresh draw for each round or message, which is what the old tricks do. |
| Camps are sized by stake, at the protocol's thresholds | Only there does one vote change what a node does. | Random subsets, which mostly miss in uneven sets. |
| A line that costs an honest proposer its round is kept, with one part changed | Openings are scarce: most need a member to lead round 0. | A search across seeds, which would make a seed depend on those before it. |
| Members run real nodes behind a censor that lists what may pass | They stay linked and in step for free, and a new kind of message is withheld until the coalition is taught it. | A list of what to remove, which would leak each new field. |
| A restored node does not count against the third if a witness answers it | The promises said so, but the old generator always counted it, so it never tried a liar and a restore together. The simulator now holds other answers back until the witness's has arrived. | Excusing violations afterwards, which could hide real ones. |

I did not measure what each choice gains by itself. I had read the scripts before choosing the moves, so the moves are general but not blind: the set of moves was picked to be able to express those attacks, and the seeds found the combinations.

## What it finds at `a82e196`

`alternatives/coalition-at-a82e196.patch` is the first version, with that commit's import paths. It changes nothing in the product.

```
git checkout a82e196 && git apply coalition-at-a82e196.patch
go run ./internal/sim/simulate -coalition -outcomes -count 6000
go run ./internal/sim/simulate -coalition -outcomes -seed 3661 -trace
```

144 of 6,000 seeds fail: 48 with two blocks at one height, 66 with a later block overdue, 22 with the first block overdue, and 8 that never settle. Without `-outcomes`, the double commits are stopped earlier, at the second signature.

I told three faults apart in two ways. First I read the votes of the stuck height, round by round. Then I switched on one repair at a time, in a scratch build, and only from a moment inside the stall, so that the run up to it stayed the same.

| Seed | Fault | What the trace shows | Precommit nil before leaving a round | Always wait out the precommits | A survey shows votes from certificates |
|---|---|---|---|---|---|
| 3661 | Round skew, 1 of 4 | In each round one node is shown a nil precommit and leaves without its own. It times out and prevotes nil about 0.1 s *before* the next proposer has entered the round. | on at 44 s: commits at 44.8 s | on at 44 s: commits at 45.4 s | still fails |
| 1036 | Round skew | The same. | on at 14 s: commits at 15.6 s | on at 14 s: commits at 18.8 s | not run |
| 1082 | Hidden lock, 72 rounds | The coalition's prevote completes a quorum for one node, which locks. The others' nil precommits end the round at once, and the next proposer offers the older of two blocks, which that node refuses. | on at 50 s: still fails | on at 50 s: commits at 50.6 s | still fails |
| 586 | Double commit, 1 of 4 | n0 and n2 commit height 2 with the liar. n0 is restored, and n2 restarts. n2 answers n0's survey with height 2 and no vote, the liar and n3 say height 1, and n0 votes again. | still fails | still fails | passes |

The second repair also frees the skew, since that needs a round to be left early, but the first does not free the hidden lock. The third repair, on from the start, clears all 48 double commits. So they are all the restarted witness, and the other known double commit, in which a restored node vouches for a recovering one, was not found in these seeds, nor in 3,000 more with 7 validators. The coalition moved only as many nodes as a quorum needed, and that fault needs one more. With a spare move added and the third repair on, 1 of 2,000 seeds with 7 validators committed twice, after a recovering node took the word of a restored one that had not yet been warned. The patch does not have that move.

The skew and the lock are rare. Among the 61 stalls in the first 3,800 seeds, a script that counts those two patterns flagged 11, and I read four. I did not diagnose the rest one by one. Most are probably dripped shards: in the first 2,000 seeds, overdue later blocks fell from 31 to 3 across the few commits that bounded the wait for a batch.

## The liveness check

The old check took any block as progress, and allowed 5 s for each Byzantine round. Now a client keeps one payment waiting at a single validator, only a block with payments counts after the first, and a hostile turn earns 2.5 s.

An allowance for each turn has two holes, and the check closes both.

- The hidden lock fails a round every 0.4 s, so one hostile turn in four earns time faster than it passes. Turns therefore count only to the end of a height's rota.
- A coalition that can choose its turns earns time for ever. So 19 heights in a row that Byzantine validators open fail the run.

## What it found in the new protocol

With the new rounds and the start-up guard, no sweep showed the skew, the hidden lock or a second signature again. The coalition was then taught wishes, pings, envelopes, claims of orphans and registering again, and plans began to rule out links.

| Found | Seeds | Cause | Outcome |
|---|---|---|---|
| The coalition opens every height | 62 of 2,000 | The seed of the draw follows the cursor, which the proposer picks among registrations that it has posted itself. | The cursor rests for 16 blocks, which a directed test holds in a 128 s epoch. **It hardly rests in an epoch of a few seconds, and there the attack still works**, so sweeps give the coalition only 12 registrations. |
| Stalls on thin graphs | 13 of 2,000 | In those that I read, a node asked its one honest neighbour just before that one had the batch, and then waited 1.2 s to ask again. | Requests are parked until the batch is stored. |
| One node lacks a locked or committed batch for over a minute, on a full mesh too | 174, 759, 979 | A status names a batch by sequence number only, and a holder understated it. Liars who claimed more were asked first. Once the holder was passed over, liars who claimed nothing got every try, since a guess is never held against a peer. | Holders claim a locked batch, a voter asks those who back it, and a failed claimer keeps every other try. |
| Honest rounds lost after a hostile one | 485, 654, 1001 | A later round's proposal comes after the wait for locks, and one silent source then used up the rest. | A later round waits for the batch to its full bound, and a source gets only the time that the batch's size needs. |
| A panic | 33 | A bad certificate from a peer whose link had gone was blamed on a peer record that was only half made. | Fixed. |
| A revoked receipt, with 2 liars of 7 and two restored nodes | 2845 | A reset came before one restored node was shown a lost vote, so its report looked whole. The promises count such a node as a faulty reporter, and the generator had not. | The generator wipes that signing record at the reset. The check is as it was. |

The changes to fetching were measured only together with others' work: stalls went from 8 in 1,500 seeds to none in 4,000. My first guess for seed 1001 was the verdict on a batch that is being pulled, and changing that alone left it failing at the same millisecond.

A follower that has links to less than a quorum never becomes ready, since only validators can send envelopes. It failed 238 of 1,500 seeds before the generator gave followers their links back, and that is now a stated limit.

## The finer bounds on hostile turns

The manual leaves these out.

- The new set is the fork block's, and a quorum of it reaches the anchor, which takes proofs. A validator that starts at the reset waits out its lag behind the anchor twice, unless a peer relays the log sooner. At 4 s that leaves no time within the 10 s for a [hostile turn](../docs/promises.md#hostile-turns).
- A validator that the quorum needs, and that reboots or loses a disk after the reset, costs [one more reset](../docs/starting.md#a-new-fork-for-lost-records), which comes by itself in seconds. Liars that the quorum also needs can stretch that wait by voting nil: past the 10 s among ten validators, and to 53 s in a large set.

A *hostile turn* is a round whose proposer is faulty. No hostile turn delays the fork block. The next block comes within 2 s of the quorum seeing the fork block, plus up to 3.1 s for each hostile turn that the draw puts first. It can therefore miss the 10 s of promise 5 after three hostile turns in a row. That is one reset in 27 with a third of the stake hostile, and one in 125 with a fifth. A turn that gets a hidden batch of over 25,000 payments locked can cost a few seconds more.

After that, a block with payments comes within 10 s, plus 2.5 s for each hostile turn meanwhile. At round trips of 300 ms a turn can take 3.1 s, and the 10 s cover the difference for 13 turns in a row. These figures are for a `block_interval` of a second or less.

These are the shortest gaps. An idle chain has a tenth as many turns, and hostile turns that stall make fewer too.

In a large set, liars can have more than their share of the first turns, as [deputies](../docs/consensus.md#deputies), while every block takes under 0.8 s. A streak of slow turns can so begin with two more than the draw gave them, and the table holds for the rest of it. The table does not hold for quick turns that leave payments out. Liars that say they are the quickest get about twice their share of those, and no bound is proved against liars that also disturb the honest validators' timing. No deputy has a turn in the 12 heights after a reset, or brings a batch in a replay's pause.

Each registration brings a new draw. With *n* draws to choose among, a coalition with the share *p* adds about log *n* / log (1/*p*) turns to one streak, [once in 16 blocks](../docs/protocol.md#registrations), or [twice](../docs/consensus.md#who-proposes) if the epoch is under 128 s.

While joiners have only a loan, as few as one honest validator may hold the orphans, and nothing past the fork block becomes final. If no holder supplies them for 53 s while a quorum is present, a [renewal](../docs/starting.md#a-new-fork-for-lost-records) brings a reset, which revokes the receipts since the checkpoint unless a holder is back. So does a download that has taken 95 s from holders with a third of the stake or less, since those may all be liars.
