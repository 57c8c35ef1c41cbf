# In a storm of resends, nodes made work for themselves

**Found by** a model, which asked why `TestABurstIsWorkedOffUnderAStormOfResends` had only 4 s to spare.

**How it showed.** Four simulated validators took 116 to 133 s to work off a burst, where the test allows about 120. We charged each piece of their cores' time to its kind. Hand-overs cost the most. Each node handed over 22,000 payments on to further owners, though all owners were honest, and 20,000 to 31,000 were spread in vain.

**Causes.**

1. *The usual wait fell in the middle of an overload.* It is measured on what a block has just paid, and could halve with each block. A block of copies that clients had posted late seemed quick, so it fell to 7 s while the backlog was a minute old. Every node then took thousands of payments from all four owners at once, itself included.
2. *Runs were taken for lost while they waited for the cores.* With every node 9 s behind, a few batches were empty. That ended all runs, which became their owners' debt and were spread and checked again.

**Fix.** The usual wait does not fall while batches have no room. Runs are not taken for lost while this node is checking one that came over 2 s ago.

| Seconds to work off the burst | Seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Before | 116 | 133 | 125 | 129 |
| The first alone | 93 | 131 | 105 | 113 |
| Both | 86 | 98 | 90 | 97 |
| For comparison, no failover but from unable owners | 89 | 117 | 101 | 104 |

Four more seeds took 98 to 108 s. Seed 1 is erratic, since its largest validator is full throughout and every quorum needs it: with a slightly wider form of the second rule it took 131 s.

**What failed.** Pacing failover to an owner's share of each block changed seed 1 from 131 to 129 s, and was left out.

**Left.** A node can't tell a lost run from one that only other nodes are slow to check, so some seeds still waste 17,000. Each payment is handed over by every node that it is posted to.

**Cost.** While batches stay full, a hostile owner keeps a payment for twice the overload's longest usual wait, and not its present one. The bound is still two minutes.

**Tests.** `TestQuickCopiesInOverloadSendNoBacklogToFurtherOwners` and `TestRunsAreNotLostWhileTheCoresAreBehind`. The storm's test is unchanged.
