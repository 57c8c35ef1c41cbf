# A second reading of short transactions, heirs and the offers' budget

The reader was a model that had written none of them. It found no loss and no halt. Its trials ran on a busy host, so only the simulated times are exact. The trials that name no test were not kept.

## What was found

| Design | Finding | Outcome |
|---|---|---|
| [The offers' budget](sudden-load.md) | A node believed a part of junk that a liar showed to it alone, for a round that never came, and dropped the offers for its own turn. With 30% liars among 60, the simulated p99 to a commit went from 270 to 630 ms. | Offers are now dropped only on a commit. See `TestLiarsCannotFeignARushToHaveOffersDropped`. |
| A claim from TypeScript | It could say that nothing was paid, and nothing was left, of a withdrawal that it had just had paid. | [Mended](bugs/claim-hides-its-payout.md) |
| [The short form](transactions-at-a-rush.md) | `fe381d72` also speaks protocol 8, and misreads it. On a busy chain with both builds, the older barred honest owners as forgers. Waits reached 19 s on two starved cores, from 5 s before any node had moved. Nothing was lost, and a quiet chain waited 0.5 s at most. | Left, since that commit is no release. `3a79a525` has no transactions. |
| A rival's request as its pre-vote | Two of five members may stand at once. The vote split in 4 of 480 simulated elections with uneven delays, against 1 before, and each of those took about 1.4 s. That is too few to be sure. Three members never split in 360. | Left, as the median is 33 to 47 ms better. |
| [A site is missed sooner](heirs.md) | Three of ten validators froze together 24 times, for 225 to 900 ms. In two seeds the p99 went from 0.96 and 0.98 s to 1.14 and 1.02 s, with half the failed rounds. Perhaps the earlier alarm is false more often, and so lengthens the next wait. Stalls of one or of six cost about what they did. | Left |

## What held

| Design | Trial |
|---|---|
| Parsing transactions together | 900,000 fuzzed inputs, each among sound neighbours, gave just what `fe381d72`'s parser gave. |
| Runs with short forms | In 170,000 fuzzed runs nothing panicked. Each handle was that of its bytes, and each run survived packing again. |
| Stored batches | Each of the two builds opened the other's homes, which held transactions. |
| Lent overlays, and the anchor's split types | The tests of the store, and of the anchor's server, service, authority and links, passed with the race detector. With receivers' names ignored, the split changed only declarations and wiring, and no embedded name hides another by mistake. |
| Bypassed links | None stayed bypassed after any of those stalls. |
| Earned trust | It was only read. An owner earns it with payments that have entered a batch, and a failed round suspends it. |
| The ways out, from the packed library in Node | Two forces and a withdrawal of one order paid once. So did one key with two amounts, and a closed account that was claimed for two addresses at once. A force lost to a cancel, and outlived a frozen member. |

## A rolling upgrade that once paused for 3.02 s

The limit is 3 s, and the usual pause is 1.1 s. **The cause is not known,** since the processes' logs were not kept. The report shows that commits stopped too, for 2.7 s, so it was not the anchor alone. That step leaves a bare quorum, so a stall of 1.7 s in any one validator explains it, and the host had far more threads to run than cores. The build had neither heirs, bypassed links nor the new pre-vote. On a later build and two cores, that step passed in all of 14 runs, with 1.39 s at worst. Four had the failed run's seed.
