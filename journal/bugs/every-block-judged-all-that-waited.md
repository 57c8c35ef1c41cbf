# Every block judged all the waiting transactions again

**Found by** a tester, a model.

**How it showed.** After a rush of lasting orders, validators with half a core each committed 150 payments a second for minutes. And 40,000 transactions that one payer could not cover made a ready node refuse four balances in five.

**Cause.** For each block, the pool judged up to 65,536 waiting orders, and for each final block the history judged every pending payment. A lasting order costs several reads of the trie. The bounds dated from a block a second, and counted a transaction as one payment.

**Fix.** Both go by what a block has touched, and spend a fixed share on the rest: see [sweeps-by-the-block.md](../sweeps-by-the-block.md).

A tester then showed that the fix told one payer of a drop 52 s late, behind 15,000 others who each awaited a first look. So payers that a batch names now have a queue of their own: `TestAPayerThatABlockNamesGoesBeforeThoseWhoseFirstLookIsStillToCome`.

**Cost.** A stream can tell of a drop some blocks late, if its payer has a long backlog at that node. In a long queue, an order that waits for its sponsor's money can go on up to as late again as it has already waited.

**Tests.** `TestFinalBlocksDoNotJudgeEveryWaitingTransactionAgain`, `TestAFinalBlockCostsNoMoreAtTenTimesTheBacklog` and `TestABlockCostsThePoolNoMoreAtTenTimesTheBacklog`.
