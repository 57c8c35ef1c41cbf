# A payment that was skipped for one order held no other

**Found by** a reviewer, a model, from reading. A story on the toy chain showed it.

**How it showed.** A book was lost after it had paid `january`. The payer typed `retyped`, skipped it for that payment, and later typed `january`, which paid again. A script that always said `--held skip` also took last month's payment for this month's order, and exited 0. Lost IDs had to be repeated newest first.

**Cause.** Nothing on the chain said which order a payment was for. So a skip guessed the newest, and the book then treated the guess as a fact.

**Fix.** A payment's salt was 21 random bits. It is now 21 bits of a hash of the payer, the nonce and the order's key, so a book that has lost an order knows its payment again.

- A skip takes the payment that the caller names, or one that no order has and that was signed for this key or shown to the caller.
- A payment that another order has taken still holds the order that it was signed for. One with no salt holds any like order.
- Two orders may then share a payment, which a payroll counts once.

**What lost.** Letting every taken payment hold every like order, which would stop a monthly order for good after one skip. Demanding `--accept` for every skip, which would break the documented two steps, "held, then skip", for no gain.

**Cost.** Whoever guesses an ID can check the guess. One like payment in two million has a key's salt by chance. A script that says skip without having been asked is now held, unless the payment is that ID's. A skip that the last release made is not marked in its book, so that payment holds no other order.

**Test.** `TestAPaymentSkippedForOneOrderStillHoldsItsOwn`, `TestAScriptThatAlwaysSkipsTakesNoOtherDebtsPayment`, the shared vectors, whose salts a third program worked out, and a TypeScript story.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
