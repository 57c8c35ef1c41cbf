# One liar stopped the exchange from reading its honest nodes

**Found by** a tester, a model, on real processes.

**How it showed.** Both honest nodes had a gap, and a liar answered for it with endless empty pages. None of 10 new deposits was credited before it was pruned.

**Cause.** A node's reader also fetched that node's gaps from the others, and went on for as long as they said `more`.

**Fix.** Gaps have a reader of their own. To demand progress would not do, since a liar can raise its cursor by one each time.

**Cost.** A gap is first asked for at the next poll, up to 5 s later. The liar is still asked for as long as it says `more`.

**Test.** `TestAGapWithEndlessPagesHoldsUpNoNewDeposit`, seen to fail first. `TestArchivesServeWhatNodesHavePruned` now calls `bridge` itself, with the same checks.
