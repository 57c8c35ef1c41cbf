# An archive could not mend rows under a long proof that the anchor had lost

**Found by** a tester, a model, from reading.

**How it showed.** In a test, an archive stayed damaged for good, though its source had every block.

**Cause.** Only a source can say where such a proof ends. Filling a gap takes its word as a last resort, and mending never did.

**Fix.** Mending asks the sources a second time, on those terms, for what is still damaged.

**Cost.** A lying source can then make the proofs of the mended blocks longer than they need be, but never false.

**Test.** `TestDamageUnderALongProofThatTheAnchorHasLostIsMendedFromASource`, which failed first.
