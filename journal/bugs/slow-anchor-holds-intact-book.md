# A slow anchor kept a book from closing its paid orders

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** With the anchor 600 ms away, committed orders stayed open after pruning, and TypeScript held new ones.

**Cause.** The checkpoint that closes them got a sixth of the patience.

**Fix.** It gets all of it. TypeScript works out what is unseen at each comparison, and no longer saves a count.

**Cost.** An anchor that hangs delays a survey by 3 s, while committed orders are open.

**Test.** `TestAnIntactBookHoldsNoOrder`. The story "nor a slow anchor" in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
