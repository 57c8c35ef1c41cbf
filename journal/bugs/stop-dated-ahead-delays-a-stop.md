# A stop that was dated ahead delayed one that could enter

**Found by** a tester, a model, by reading. A test of the pool then showed it.

**How it showed.** Two devices stop one series, and one has a clock 25 s ahead. A node that had both stops sent on neither until that date, so rows could go on paying.

**Cause.** Of two payments for one order, the later since always won.

**Fix.** A stop or void that can enter now wins over one that can't yet.

**Cost.** None.

**Test.** `TestAStopThatIsDatedAheadKeepsOutNoneThatCanEnterNow` failed before.
