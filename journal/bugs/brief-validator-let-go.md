# A validator whose join was never anchored was let go while it alone held committed payments

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fixes for leavers and for who is live.

**How it showed.** It joined, committed payments that the founders lagged behind, and left, all in blocks that a reset discarded. `status` let it go in mid-fallback, and the last payment was 404 for good.

**Cause.** Only the set that signed a fork's first discarded block counted as holding its orphans.

**Fix.** So does any key that has left since then, for the warning and for a place among the guests.

**Cost.** None.

**Test.** `TestAValidatorWhoseSeatWasNeverAnchoredStaysForTheFallback`.
