# One client's waits for orders held up all others

**Found by** a tester, a model, on real processes.

**How it showed.** Beside 1,000 waits for old orders at a pruned node, a wait for a receipt took 4 to 6 s in place of 0.1 s.

**Cause.** One goroutine looks for all waits after each block, and for an order it proved the whole table.

**Fix.** That goroutine only asks the index whether the new batches name the order. Anything dearer is left to the woken call, in its own lane. The same goes for a receipt's search of the archive.

**Cost.** An order's wait takes one more turn of a worker.

**Test.** `TestTheRoomSearchesNoTableForTheOrdersThatWait`, which fails with the search put back, and `TestAWaitEndsWhenItsOrderLapses`.
