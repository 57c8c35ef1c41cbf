# A second reading of deputies, early cuts and the roll call after a takeover

The reader was a model that had written none of them. It looked for losses and wrong answers first, and then for halts that a third of the stake can cause. What names no test below was only read.

## Batches that are cut ahead

No loss or wrong answer was found.

| What was read | Why it holds |
|---|---|
| Locks and valid values | A block is presumed only in round 0, and is judged as any first proposal is. A signed one that replaces it gets no second prevote. |
| Restarts | The batch is stored before the block is presumed, and the signing record refuses a second proposal. |
| Resets | Parts and presumed blocks are kept by a position, which names the fork. |
| The replay's pause, rules, movements and dates | The voters' checks are those of a signed proposal with no instalment. A liar could already sign whatever its parts made. |
| Evidence | Only signed proposals are compared, and both signatures are checked for the one accused. So a deputy and the drawn validator that both propose accuse nobody. |

Three things can cost a turn:

- A proposer that has cut ahead takes no payment that comes later. So if liars hold the parent up, the honest turn after it leaves out what came meanwhile.
- It asks whether registrations may enter at the parent's height, and not at its own. Where their rest ends just then, and has lasted over 5 s, voters refuse its block.
- A deputy takes any stream of its turn for its own. If the drawn validator sends parts although it has ceded, the deputy may sign that batch. The batch is valid, and the turn was that validator's anyway.

## Deputies

**Liars could have far more than twice their share of the first turns.** One slow moment makes a validator cede 12 heights, in which it did not serve either. Liars can bring such a moment about, since the round trip to a quorum counts their links. In `TestLiarsThatFlapTheirLinksLeaveHonestDeputies`, three of ten say that they are the quickest, and one drops its link to each of the two quickest honest validators for two blocks in eight. They had 64 of 64 first turns.

If no honest validator serves, a turn stays honest only if none of nine draws is a liar's. For a third of the stake that is one turn in 38, and 38 turns of just under 0.8 s take 30 s.

| Mend | Outcome |
|---|---|
| **An offer to serve outranks a word to cede** | Chosen. The liars had 21 of 64. It proves no bound, since they might also keep a validator from renewing its offer, by making its heights seem slow. That was not tried. |
| That, and a validator cedes only heights that half of the stake has offered to serve | Not built. Honest offers are binding, so this gives twice the share at most. Half is about all that serves, so lapsed offers may bring slow proposers back. |
| One deputy in place of eight | Not built. It gives under twice the share, but a quarter of the turns stay with slow proposers. |

The mend drew the tests' runs anew, and two failed for other causes:

- In `TestFarAndStallingValidatorsCedeTheirTurnsAtNoCost`, the stalling machine slept through five heights, and then pulled two batches. The test now excuses that machine as many pulls as heights that it slept through.
- In `TestDeputiesMakeNoFailureCostMore`, a height took 1.35 s and the worst wait was 1.48. It began just as a deputy restarted, which ends its word at once. Three nodes, the next deputy among them, had already given the round up, and the rest waited for that one. Voters now pass over a first proposer that has left its own round, and the worst wait there is 0.54 s.

With twice the share at most, the old bound on slow turns needs no more code. At most two ceded turns begin a streak, and the drawn ones that follow are as rare as before. Those two take 5 s, which the bound's 10 s have to spare unless round trips are near 300 ms.

## The roll call after a takeover

The rule holds: the two nodes together have all that the key has acknowledged, and each hands back before it counts. [One race](bugs/standbys-answer-signed-as-the-validators.md) in the node could have got around it, and is mended.

One doubt is left. A node names no partner if its log holds the outcome of a later roll call than the one that it answers. That needs a restored anchor whose clock has gone back, and a signer that has forgotten the later roll call.

## What tests made of these

| Doubt | Outcome | Test |
|---|---|---|
| The roll call | [It lost final blocks](bugs/roll-call-with-an-earlier-name.md), and is mended. | `TestARollCallWithAnEarlierNameStillWaitsForBothNodes` |
| Payments after an early cut | They miss one quick block. | `TestPaymentsThatComeAfterAnEarlyCutMissOnlyThatBlock` |
| The end of the registrations' rest | Voters did refuse the block. No part now stands for a proposal while a registration is ripe. | `TestAnEarlyCutLeavesOutNoRegistrationThatVotersInsistOn` |
| Parts from a validator that has ceded | First or last parts, sent to the deputy, the voters or all, cost at most 0.12 s. Nothing was changed. | `TestPartsForACededTurnCostNoMoreThanAHostileTurn` |
| No bound on deputies | [One height in eight is kept.](kept-turns.md) | `TestLiarsThatHaveEveryCededTurnKeepToTheBoundOnHostileTurns` |

The simulator's check that votes are for proposed blocks had taken a voter's word for a block that it made from parts. The model now rebuilds the signed parts from the shards on the links. The last must promise a block, and the model works out that block's header itself, but for the batch's contents. The same parts must give the same batch at every voter and in the proposer's signed header, and a plain payment must be in a part unless the parts name runs. `mutations.sh` has three wrong voters, and the check catches each.
