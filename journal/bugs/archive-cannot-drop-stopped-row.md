# An archive could not give the receipt of a stopped row

**Found by** a tester, a model, on real processes.

**How it showed.** Once the table had forgotten the stop, a post of the row got 409 from an archive with every block.

**Cause.** The archive dropped a payment only by a rival with its key.

**Fix.** An archive with every block from the payment's since drops it for the same reasons as recent history: stopped, barred, expired or too old.

**Cost.** Such a receipt has no proof, since the table is gone.

**Test.** `TestAnArchiveDropsWhatTheTableHasForgotten`, which fails with the fix taken out.
