# One blocked payment kept every orphan of its reset

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A fallback settled all but one payment, which waited behind a gap. The holder kept all the orphans, and refused payments when it needed their room.

**Cause.** The pool only counts blocked payments, so [pruning spared](orphans-keep-all-later-history.md) every batch that might hold one.

**Fix.** Once only blocked payments are left, pruning sets each file of orphans against the anchored ledger, and deletes it if every payment's nonce is used or its time is over. That needs no tracing in the pool, and no second reset can undo it.

- The deleted batches' headers go to `data/books/settled` first, since the certificate's hashes lead through them.
- The holder's report lists the gaps. A peer that restarts [passes them all after one wait](rival-wins-behind-pruned-orphans.md).
- A batch as large as a file gets one of its own.

**What failed.** Without the last rule the simulator's test passed and the tester's script did not: the fallback's one batch of 13 MB shared the blocked payment's file. A first rule for passing gaps let a liar that offered the deleted batches fill the window of requests.

**Cost.** A holder reads its orphans once more, and keeps 148 bytes for each.

**Tests.** `TestABlockedPaymentKeepsNoSettledOrphans`, `TestBlockedPaymentsAreFoundPastDeletedOrphans`, `TestABatchPassesTheOrphansThatItsHolderHasDeleted` and `TestABatchAsLargeAsAFileSharesNoneWithAnOrphan`.
