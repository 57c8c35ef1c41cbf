# A key's only book was held by its own expired payment

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A node took `rent` as it was cut off, and kept listing it after it had expired. Another order then used that nonce, in a block that was not anchored. Repeating `rent` was held for its own dead payment. A story showed the same in TypeScript, for the next like order.

**Cause.** An expired payment below the committed nonce may have entered a block in time, so it counted. The book forgot that it had proof of this one's expiry.

**Fix.** Until a nonce is anchored, the book keeps the latest expiry that is proven to have passed with it unused. A listed payment that expires no later is dead. That covers voids too.

Comparing with the final nonce would need no record. But that is two nodes' word, which may be older than the book's anchored time, and a payment that has paid would then hold nothing.

**The same mistake elsewhere.** Both models now fail if an intact book ever believes that it has met another. That found two more ways: settling a stored payment after it had lapsed, in 1 TypeScript seed of 500, and a void that beat its own renewal, in 7 Go seeds of 1,000. Either made a silent node hold the next order. Both are mended.

**Cost.** One number for each such nonce.

**Test.** `TestABookIsNotHeldByItsOwnExpiredPayment`, and its twin in `TestTheBookOfOrders`. `TestABookTakesNothingOfItsOwnForAnothers`, `TestModel`.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
