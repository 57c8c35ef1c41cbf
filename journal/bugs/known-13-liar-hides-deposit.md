# One lying node could leave a deposit out of a statement

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A proxy dropped one row. The statement had two rows of three, and an opening balance that was 5,000 too high, so it added up.

**Cause.** Each page came from one node, and the opening balance is worked back from the rows.

**Fix.** Every row is proven, so lists can be joined, and need not agree. A statement joins those of two nodes that keep the whole span, or else those of all nodes. A row is proved once, whoever lists it.

**Cost.** A second list. If under two nodes keep the span, every listed node must answer.

**Test.** `TestAStatementIsWholeOrRefused`.

**What is left.** If only one listed node keeps the span and it lies, nothing short of every batch's body could show the gap, since no node can prove a balance at an old block. The manual says to name two archives.
