# An ID paid again where no stamp showed it

**Found by** a model that reviewed the tests which had been eased.

**How it showed.** An order that `3a79a525` had paid was paid again two seconds later, with a new date or without its padding. That release would have refused. And on a busy chain, strangers' orders pushed an ID's stamp out of the table, so that a retry with another date paid within the day.

**Cause.** Only the ledger's stamps guarded an ID. A plain payment leaves none, and the table's size is fixed.

**Fix.** Both libraries work out which seconds no stamp covers. If there are any, they ask every listed node for the like payments of that time before they sign. A transaction shows its ID. A plain payment is tried against near dates, its own since, a midnight and likely spellings. Only a proven payment refuses, and one node is enough.

**What was rejected.** A search of the old spans at the node is exact, but a validator keeps less history than its table holds, and at an archive it reads every span of a day for each order. Refusing when no node has the day would end all dated IDs on a chain with over 200 orders a second and no archive. Keeping stamps outside the table's limit lets strangers fill memory.

**Cost.** One more call to each node for an order with the caller's own ID, if its key has made plain payments and has not migrated a day ago, or if it is dated and the table holds less than a day. A node that hangs delays such orders by one patience in every five.

**What is left.** The guard reaches only as far as the listed nodes' history, the newest 100 payments with that reference, and 16 like ones. A retry with no date learns nothing of the table's floor. `TestOpenAnIDPaysAgainWithAnotherDate` and `TestOpenAnEarlierReleasesDatedOrderTakesNoID` keep the cases that still pay.

**Test.** `TestAnIDThatAPlainPaymentHasPaidIsRefused`, `TestStrangersDoNotShortenAnIDsDay` in both libraries, and TypeScript's `TestTheWalletsStories`.
