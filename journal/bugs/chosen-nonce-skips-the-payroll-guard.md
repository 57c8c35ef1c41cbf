# `pay --nonce` was signed beside a stopped payroll

**Found by** a tester, a model, from reading. A story on the toy chain showed it.

**How it showed.** With a stopped payroll's rows in no block, an order that named its nonce was signed and marked as sent before the call failed. It could then pay with any later order. With the last row's nonce, it was posted in that row's place.

**Cause.** Such an order needs no survey, and the check came with the survey. Only the guard before each post stopped it.

**Fix.** It takes the same check as any order, if the book has a stopped payroll.

**Cost.** A row is stopped with `cancel`, and not by naming its nonce.

**Test.** `TestAnOrderWithANonceIsNotSignedBesideAStoppedPayroll`.

**Since the rewrite for orders,** its tests are gone. It can't happen, since no order can name a nonce.
