# After a waiver, a lapsed order of the book paid again

**Found by** a tester, a model, on real processes.

**How it showed.** An order lapsed at the office, and a laptop paid it. The chain forgot that payment. The office waived, repeated the order, and paid twice.

**Cause.** Both wallets doubted only an order whose own payment was live. A lapsed order is known to be unpaid only up to its last proof.

**Fix.** Go marks each order that may yet pay when it waives, cancelled and dropped rows too. TypeScript doubts each order that it has signed. Its merely recorded orders stay free, since they are the ones that a waiver is asked for.

**Cost.** Such an order needs an archive, even if nobody paid it.

**Test.** `TestAWaiverGivesUpOnlyWhatNoNodeShows`, and "nor a lapsed order of this book" in `TestTheBookOfOrders`.
