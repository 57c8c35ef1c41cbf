# Over 1,000 waiting payments held a TypeScript book's orders for good

**Found by** a tester, a model, from reading. A story on the model's cluster showed it.

**How it showed.** 1,005 payments of another book waited behind a gap. Every keyed order was held, and stayed so after they had all expired unpaid.

**Cause.** The book keeps 1,000 strangers, and counted any that it dropped as a payment that may have paid. A waiting one was dropped and counted again at every comparison.

**Fix.** Only anchored strangers are dropped, and only those of a known nonce are counted.

**Cost.** The book's text holds all the key's waiting payments until they expire or are anchored.

**Test.** The story "over a thousand waiting payments hold only their like, and only until they expire" in `TestTheBookOfOrders`.
