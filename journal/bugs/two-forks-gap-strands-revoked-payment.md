# One holder's pruned orphans stranded another's revoked payment

**Found by** a tester, a model that had not written the code, on real processes. [An earlier fix](blocked-payment-pins-settled-orphans.md) caused it.

**How it showed.** After two resets and a restart, a validator never fetched a blocked payment from its linked holder, and a rival took the nonce.

**Cause.** Offers and gaps named only numbers, which two forks' orphans share. Requests for the deleted fork's batches filled the window, and the other fork's were taken for deleted too.

**Fix.** A gap is named by its last batch's hash, and a holder passes on the gaps that it hears of for batches that it lacks. Each fork has its own window, which also helps when one fork's holders are down. A batch stops passing a gap once its parent is offered.

**Cost.** With orphans of several forks, as many windows are fetched at once.

**Tests.** `TestAnotherForksMissingOrphansHoldUpNoHolder` and `TestAGapSaysNothingOfOtherOrphansWithItsNumbers`.
