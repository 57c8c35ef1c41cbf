# One blocked payment keeps every orphan of its reset (open)

**Found by** a tester, a model that had not written the code, on real processes.

**How it shows.** A fallback settles all but one payment, which waits behind a gap. The holder keeps all the orphans, and refuses payments if it needs their room.

**Cause.** The pool only counts blocked payments, so [pruning spares](orphans-keep-all-later-history.md) every batch that might hold one.

**Not fixed,** and no fix was tried. It would have to trace each owed payment to its batch, and let a peer that restarts read past the deleted ones.

**Test.** `TestOpenABlockedPaymentKeepsSettledOrphans`.
