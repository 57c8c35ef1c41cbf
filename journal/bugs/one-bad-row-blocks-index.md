# One row that no source had kept an archive's index from being rebuilt

**Found by** a tester, a model that had not written the code, on real processes.

**How it shows.** With one bad bit in a payment that nobody else keeps, and one in the top page of a `places-N`, all 200 receipts give 500. With the bad row alone, 199 answer.

**Cause.** `reindex` gives up at a damaged row, since an index without that payment would call it unknown.

**Fix.** The sound rows are indexed, and `contents` lists the places of the others. While any is listed, a search that finds nothing fails and does not say "unknown", and so does a page whose stretch spans one. The index is worked out again when such a row is mended.

We first thought of marks inside the index, which would need no bound. But a payee's address is any 32 bytes, so a payer could forge a mark's key.

**Cost.** While a hole lasts, the index is also worked out again after each start, since a crash may have come between the mending and the rebuild. Past 256 holes the last one grows, so more pages fail than must.

**Test.** `TestARowThatNoSourceHasCostsTheIndexOnlyThatRow`. Before the fix all 270 of its payments failed, and now one does. The tester's script showed the bug in only 2 of 5 later runs. In the others the row was mended, we guess from the node's own files.
