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

The second repair also frees the skew, since that needs a round to be left early, but the first does not free the hidden lock. The third repair, on from the start, clears all 48 double commits. So they are all the restarted witness, and **the other known double commit, with a wiped node and a restored one, was not found** in these seeds.

The skew and the lock are rare. Among the 61 stalls in the first 3,800 seeds, a script that counts those two patterns flagged 11, and I read four. I did not diagnose the rest one by one. Most are probably dripped shards: in the first 2,000 seeds, overdue later blocks fell from 31 to 3 across the few commits that bounded the wait for a batch.

## The liveness check

The old check took any block as progress, and allowed 5 s for each Byzantine round. Now a client keeps one payment waiting at a single validator, only a block with payments counts after the first, and a hostile turn earns 2.5 s.

An allowance for each turn has two holes, and the check closes both.

- The hidden lock fails a round every 0.4 s, so one hostile turn in four earns time faster than it passes. Turns therefore count only to the end of a height's rota.
- A coalition that can choose its turns earns time for ever. So 19 heights in a row that Byzantine validators open fail the run.
