# With one archive, a node that was down stopped the statement of a pruned period

**Found by** a tester, a model, on real processes.

**How it showed.** The command failed after its whole time, with "too few nodes have listed the payments".

**Cause.** It checked a lone list against the batches only once every other node had answered.

**Fix.** It also does so once the others have made no progress for 12 s.

**Cost.** None.

**Test.** `TestANodeThatIsDownStopsNoStatementThatOneArchiveCanProve`.
