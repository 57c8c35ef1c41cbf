# An archive kept a gap at a long proof that the anchor had lost

**Found by.** A model that read the journal.

**How it showed.** All but the last 128 blocks under such a proof stayed missing, though a source had them.

**Cause.** Only the anchor was believed on where a long proof ends, since a source could lengthen receipts' proofs by leaving entries out.

**Fix.** A named source is believed as a last resort: when the anchor does not say, no source gives anything else, and none is failing. The blocks are checked as ever. Counting the entries' indexes was not built, since deposits' entries can lie between two proofs.

**Cost.** A named source that lies, and is alone in having some blocks, can make their receipts' proofs long. Damaged rows under such a proof are still not mended.

**Test.** `TestALongProofThatTheAnchorHasLostIsTakenFromASource`, `TestASourcesWordOnALongProofWaitsForEveryOther`.
