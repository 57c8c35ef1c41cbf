# A payment counted three times

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** After two payments, the page, `kestrel status`, the API and the metrics said that a reset would roll back 6.

**Cause.** Every figure added up the batches' entries, and a transaction has a lead and a posting besides its transfer.

**Fix.** History counts each batch as it indexes it, and all those figures come from there. A transaction counts as its transfers, or as one if it has none. The first try read the unanchored batches again at a start, which two tests rightly forbid, so the index now keeps the count.

**Cost.** The receipt index has version 4. A run of version 3 still opens, and counts its entries as before. An earlier release rebuilds the index. A block of the API and the size of an archive still count rows, as `openapi.yaml` says.

**Tests.** `TestAPaymentCountsOnceInEveryFigure`, `TestPaymentsAreCountedOnceThroughARestartAndAReset` and `TestVersion3StillOpensWithNoIndexing`.
