# A killed command can block its key's undated orders

**Found by** a model that reviewed [the wallet's design](../wallet-on-orders.md). Its test came in `3a829763`.

**How it shows.** A wallet signs an order and never learns the outcome. The payment enters, and a week later the table and the nodes have forgotten it. The wallet then refuses the next undated order.

**Cause.** The account only counts its payments. The book has the signed payment, but the one that entered could be another device's, and might have paid the new order.

**Fix.** None. A sum of order keys in each account would let the wallet tell, and changes the ledger's format. An archive or a waiver ends the block.

**Test.** `TestOpenAKilledCommandBlocksUndatedOrders`.
