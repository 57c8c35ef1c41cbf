# TypeScript: a cancel with a wrong date barred the right one

**Found by** a tester, a model, on real processes.

**How it showed.** After a cancel with a wrong `placed`, the right one threw `KeyReused`, and the order paid.

**Cause.** The book kept the date of an order that it knew only from a cancel.

**Fix.** Such an entry is marked, and a cancel with another date takes its place. Go keeps no such entry, but a page needs it to finish the cancel after a reload.

**Cost.** None.

**Test.** "a cancel with a wrong date does not bar the right one" in `TestTheBookOfOrders`.
