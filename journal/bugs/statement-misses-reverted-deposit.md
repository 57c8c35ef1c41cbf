# A statement taken during a reset left out a deposit

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A reset that waited for a joiner had reverted a deposit inside the span, and one after it. The statement exited 0 without the first.

**Cause.** The check asked for one reverted payment, and got the later one.

**Fix.** The same as in [statement-during-halt](statement-during-halt.md): the anchored time says whether a span is whole. Reading `reverted_more` would have mended only this case, and a node without the orphans lists none.

**Cost.** As there.

**Test.** `TestAStatementIsWholeOrRefused`.
