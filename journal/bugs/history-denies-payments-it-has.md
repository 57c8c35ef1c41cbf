# A search that found nothing said that the account had no payments

**Found by** a tester, a model, on real processes.

**How it showed.** `wallet history --reference 8 --from T` failed at nodes that kept all blocks since T.

**Cause.** The command judged by the node's first height alone.

**Fix.** It compares `--from` with the time of that block, and its message names the filters.

**Cost.** One more call.

**Test.** `TestPrunedHistoryIsNeverTakenForNone`.
