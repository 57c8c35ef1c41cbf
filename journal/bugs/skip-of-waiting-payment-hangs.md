# A skip for a payment behind a gap could neither pay nor be cancelled

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A new book adopted a payment that waited at nonce 1, and every remedy timed out until it expired.

**Cause.** Books could now adopt waiting payments, but still voided only nonces that they had had.

**Fix.** Adopting a payment claims the unused nonces below it for which no node has anything.

**Cost.** A fee for each such nonce.

**Test.** `TestARepeatFinishesWhatWasBegun`. The story "a payment that waits only at a slow node holds an order, and a skip fills its gap" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. It can't happen, since a wallet compares orders only with anchored nonce payments.
