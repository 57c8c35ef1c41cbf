# Limits of the core that were weighed and left

These come from reviews by models. None has a script on real processes, and no fix was run for them here.

**A star of 150 validators commits nothing,** since its hub passes on only 5,000 envelopes a second. A trial in the simulator made blocks once a send counted a twentieth as much, which lets floods grow as many times. An allowance for each seat has the same flaw: a liar's hundred cheap seats, each claiming to have no links, would get a hundred allowances. One by stake would still raise what a third can cause about eightfold. Next: have the hub bundle the votes that it passes on, as collectors do.

**Liars can drip orphans** to a set that voted on a loan and has lost its honest holders, and so put the renewal off by 53 s for each. Letting a batch buy back only a second would bound that, but a dripping liar looks just like a slow holder, which `TestNoRenewalWhileACarryIsOnlySlow` protects. A renewal now comes at once, so such a rule would also have to show that repeated resets don't stop a slow honest download.

**A hostile turn** can't be told from a slow honest one, so three in a row after a reset still miss the 10 s.

**A round was lost once** in `TestColdProposersLoseNoRound`, in one of its eight seeds, on a build between two of these fixes. It was not traced. The builds before and after lost none in 120 seeds each.
