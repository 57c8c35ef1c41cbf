# A joiner's saved loan fills a disk of the documented size

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** The joiner saved its borrowed state whole, and then a fetched snapshot. It was full, fetched no orphans, and so nothing became final after the reset.

**Cause.** A saved head was written whenever it fitted, and went only once the final state had reached it. [The plan](../disk-plan.md) had left that file out.

**Fix.** It is written only if that costs no history, and shedding deletes it.

**Cost.** On a small disk, a restart borrows the state again, or executes the unanchored batches.

**Test.** `TestASavedHeadGoesForRoom`, `TestTheHeadIsSavedOnlyAtNoCostInHistory`.
