# A waiver gave up a payment that every node's table showed

**Found by** a tester, a model, on real processes.

**How it showed.** After a lost book, `waive` gave up two payments, though the table still had one. Its order paid again.

**Cause.** If the table did not reach back to the book's horizon, the wallet read none of it. TypeScript did the same.

**Fix.** Both wallets read the table from its floor on, in parts if need be, and waive only what is older.

**Cost.** A waiver downloads all of the key's records that the book lacks.

**Test.** `TestAWaiverGivesUpOnlyWhatNoNodeShows`, and "a waiver gives up nothing that the table still has" in `TestTheBookOfOrders`.
