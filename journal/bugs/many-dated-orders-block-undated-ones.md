# Over 1,000 dated orders block a TypeScript wallet's undated ones

**Found by** a tester, a model, as [a lead](../leads-about-the-wallets.md) from reading. Its test came in `6c76c651`.

**How it shows.** After over 1,000 dated orders in a row, which the ledger and the nodes have forgotten, the key's only book gets `NeedsArchive` for an undated order.

**Cause.** An undated order needs a count of all the key's payments. The wallet's register keeps only 1,000 of its own dated orders, since it is rewritten whole for each order.

**Fix.** The wallet counts nothing now: [the ledger keeps an undated order's record](../typescript-transactions.md).

**Test.** "a lasting order needs no history, however many dated ones came before" in `TestTheWalletsStories`. It replaces `TestOpenManyDatedOrdersBlockUndatedOnes`.
