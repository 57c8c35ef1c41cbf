# A skip hung behind a payment that the nodes had lost

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A new book met a lost book's two waiting payments, their node restarted, and a skip for the second timed out until the first expired.

**Cause.** A skip claimed only the lower nonces for which the book had met no payment. It took any that it had met to be still at a node.

**Fix.** It claims them all. Another book's payment is spared until it has the account's next nonce and the call is still stuck. To post it again was the other way, and lost: this book was never asked to pay it.

**Cost.** A fee for each. In a halt, a void may replace another device's waiting payment, whose order then lapses and is signed again.

**Test.** `TestARepeatFinishesWhatWasBegun`, and a story in `TestTheBookOfOrders`.
