# Answers of one moment

**The problem.** Testers, who were models, found several wrong answers with one cause. A handler read history, the store and the archive one after another, and sent what it found as if the chain had stood still.

**The options.**

| Option | Verdict |
|---|---|
| One snapshot under one lock | Not built. The three have their own locks, and a long hold was itself a bug. |
| Try again after any change | Not built. A search that takes longer than a block would never end. |
| Try again if the fork or the first height moved | Kept for the fork. The first height can move at every block, so only pages for a period go by it. |
| Each read returns what it covered | Kept for all else. |

**The test.** `TestEveryAnswerIsTrueWhateverComesBetweenItsReads` asks 28 questions of four kinds of node. It puts a block, a final block, a prune, a reset or a backfill into each gap between a call's reads in turn. It then holds the answer against the batches of the fork and the blocks that the answer claims.

Each rule was taken out alone, to see that the test needs it:

| Rule | Questions that then fail |
|---|---|
| An order's outcome agrees with its table | A lapsed order, asked or posted |
| No answer across a reset | Receipts, proofs, nonces, blocks, pages and balances |
| A period's ends and its page have the same first height | Pages with `since` or `until` |
| An archive covers a date only if it did before the search too | An order that paid before a backfill |
| A reverted payment has entered no block since the list of blocks | Pages |
| An answer names no block that it does not cover | A row that pays just before its stop |
| A watchlist's read returns its own start | A watchlist |

At first two of these could be taken out unnoticed. The only old order had lapsed, so the check of its table hid the fault, and there was no gap before a read of the summary. The test gained an order and a gap.

**Not covered.** The test has no gap inside one read of the archive or the store, and no streams.
