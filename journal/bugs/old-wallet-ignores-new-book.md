# A wallet from before the book paid a payroll again

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The new build paid a payroll. A program of `d42cbc8` that shared the folder ran it too, and the payee got 10,000 for 5,000. The changelog said that older programs refuse a converted book.

**Cause.** That was true only of `bc27dc4`. The release before keeps other files, which the conversion left as they were.

**Fix.** Before a book is made or converted, the old file of nonces is rewritten with the present version in its first line, or made so. The old program refuses that before it signs. The lines are kept, so a lost book can still be filled from them.

**Cost.** One small file beside each book.

**Test.** `TestTheReleaseBeforeBooksIsShutOutOfOne`.

**Since the rewrite for orders,** its tests are gone. A converted key takes no nonce payment. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
