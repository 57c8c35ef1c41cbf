# A skip hung behind a payment that the nodes had lost

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A new book met a lost book's two waiting payments, their node restarted, and a skip for the second timed out until the first expired.

**Cause.** A skip claimed only the lower nonces for which the book had met no payment. It took any that it had met to be still at a node.

**Fix.** It claims them all. A stuck call asks the nodes for their lists again, and voids such a nonce only if none has a payment for it. To post that payment again was the other way, and lost: this book was never asked to pay it.

**The first fix was wrong.** It took a payment for lost once it had the account's next nonce and the call was still stuck. That is also how a sound queue looks. A tester, a model, showed a skip void 9 of another device's 10 rows between two slow blocks. Both clients now have that story.

**Cost.** A fee for each such nonce, and one more list from each node.

**A skip also lets in whatever waits behind the gap,** such as a lost book's stopped payroll. So does any payment of the new book: the chain does not say that those rows were stopped, and a sent row may pay.

**Test.** `TestARepeatFinishesWhatWasBegun`, and a story in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. It can't happen, since a wallet compares orders only with anchored nonce payments.
