# A payment committed on top of a loan was never re-included

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The only holder of a carry's orphans lost `data/` while three joiners voted on a loan. After the renewal, a payment that all three had on disk was 404 at every node.

**Cause.** The fallback read a run only from its start. It dropped the whole run if a header was unknown, and fed no batch before its parent, which here was lost for good.

**Fix.** The known part of a run is queued at once, which also keeps it from being pruned. When the chain has gone on for 16 s with nothing to feed, each batch that can be had passes a parent that can't. A liar's claim to hold the parent does not extend that. The parent stays in the queue, in case its holder returns.

A borrower had never announced those batches, so a payment in them that could no longer pay was still 404. It now gives them to its history as orphans, once the parting is anchored.

The first idea was to mark the missing batches as passed. But a holder that returned later would then have had them fed in whatever order they arrived, so the mark is on the child. The wait is the carry's own 16 s and not the 53 s before a renewal, since a stranded loan has had those already.

**Cost.** A payment that needs money from the hole fails if the hole's holder is over 16 s late. Before, it would have waited for that holder, for ever.

**Test.** `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt`, `TestStoredBatchesPassAHoleThatNobodyFills`, `TestAHoleIsFilledInOrderWhenItsHolderReturns`.
