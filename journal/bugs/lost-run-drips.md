# A lost run dripped through its owner's turns

**Found by** a model, in a sweep: seed 771517 at `0edcfc9`.

**How it showed.** With batches of two, no peer had an owner's run of 16. In a directed test, 14 had paid after 12 s.

**Cause.** A run lives on while batches take from its owner's. The owner's own turns took two at a time, and voters pulled the run for just that batch, so it never ended and was never spread again.

**Fix.** An unconfirmed run that over a third of the stake has said it lacks gains no time so. It ends after the usual 4 s, and its owner spreads the rest again.

**Cost.** None measured.

**Test.** `TestItsOwnersTurnsKeepNoLostRunAlive`.
