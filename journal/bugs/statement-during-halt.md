# A statement of an ended span left out a deposit while blocks had stopped

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Two of four validators were paused in mid-round, across the end of a span. The statement exited 0 with no rows. When they came back, the deposit committed with its old date, so no later statement listed it either. In a second case, a deposit that was committed but not anchored was missing from the opening balance of a later span.

**Cause.** The span was taken for ended by the clock, and the check for unanchored payments saw only those that were in a block and inside the span.

**Fix.** A statement starts from a proven balance, whose batch carries the anchored ledger's time. Batch times never fall, so once that has reached the span's end nothing can be added. It waits for that, and for the start of a span that is still open. An address with no account has no proof, so there the time comes from the header of the anchor's checkpoint. `checkAllFinal` is gone. Rows are now compared with the balance by their proven batch, where it was the node's word of their height.

**Cost.** A span that ended seconds ago takes those seconds. While nothing is anchored, no span that ends after the checkpoint has a statement. The command line's test held that such a span is exported, which is this bug, so it now takes an anchored one.

**Test.** `TestAStatementIsWholeOrRefused`.
