# The load waited for ever for a receipt that every node had pruned

**Found by** CI, once, and traced by a tester, a model.

**How it showed.** One job of `transactions-replayed` never ended. In five runs on starved cores, 122 of 123 such jobs had a transaction that had once been in a block.

**Cause.** A worker posted such a transaction until some node gave its receipt. The scenario retains 1 MiB, so on a slow host every node had pruned past the transaction's `since`, and rightly answered `order_closed` for good.

**Fix.** The worker ends once every node that is up has answered so. The refusal says what the final ledger has for the order. The checker accepts that end only if the nodes have indeed pruned, and the chain has another transaction for that order, or the order is too old. If the transaction itself is on the chain, it needs no excuse, as before.

**Cost.** Where all nodes prune, the checker no longer demands `dropped` for a transaction that a rival has beaten.

**Tests.** `TestAJobEndsOnceEveryNodeHasPrunedItsTransactionsBlock`, and a case of `TestEachCheckOfTransactionsCatchesItsLie` in which no node has pruned.
