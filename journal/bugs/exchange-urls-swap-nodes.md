# Two URLs that swapped nodes were never witnesses again

**Found by.** A tester, a model, by reading.

**How it showed.** The exchange doubted every later block, and so downloaded every batch.

**Cause.** A node's name stayed with the first listed URL that had led to it.

**Fix.** The name moves once that URL leads elsewhere, and what that URL gave before stops counting.

**Cost.** The blocks around the swap are read from their batches.

**Test.** `TestTwoURLsThatSwapNodesStayWitnesses`.
