# After a renewal abandoned a loan, the borrowers stopped pruning

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With `retain = '0B'`, three borrowers kept all history from height 1 until they were restarted.

**Cause.** The batches stored on the loan sat in the fallback's queue behind parents that nobody had, and no node prunes while it has stored batches to feed. Orphans expired only at a reset or a start.

**Fix.** They are [fed past the hole](payment-on-a-loan-is-lost.md), and orphans and the queue now expire at any step. A lead was true as well: pruning was allowed while the last batches were being read into the pool. It now waits for that.

**Cost.** None.

**Test.** `TestStoredBatchesPassAHoleThatNobodyFills`, `TestTheFallbacksQueueExpires`.
