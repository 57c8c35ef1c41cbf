# Open: one row that no source has keeps an archive's index from being rebuilt

**Found by** a tester, a model that had not written the code, on real processes.

**How it shows.** With one bad bit in a payment that nobody else keeps, and one in the top page of a `places-N`, all 200 receipts give 500. With the bad row alone, 199 answer.

**Cause.** `reindex` gives up at a damaged row, since an index without that payment would call it unknown.

**What is next.** No fix was tried. Index the sound rows, and save the places of the others in `contents`. While any is listed, a search that finds nothing, or whose range spans one, must fail and not say "unknown".

**Test.** `TestOpenScripts/one-bad-row-blocks-index`, which is expected to fail. It showed in 2 of 5 later runs. In the others the row was mended, we guess from the node's own files.
