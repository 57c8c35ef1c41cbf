# Over 1,000 dated orders block a TypeScript wallet's undated ones

**Found by** a tester, a model, as [a lead](../leads-about-the-wallets.md) from reading. Its test came in `6c76c651`.

**How it shows.** After over 1,000 dated orders in a row, which the ledger and the nodes have forgotten, the key's only book gets `NeedsArchive` for an undated order.

**Cause.** An undated order needs a count of all the key's payments. The wallet's register keeps only 1,000 of its own dated orders, since it is rewritten whole for each order.

**Fix.** None, and the history records no attempt. An archive or a waiver ends the block.

**Test.** `TestOpenManyDatedOrdersBlockUndatedOnes`.
