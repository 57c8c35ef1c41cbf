# An export worked only once behind PgBouncer

**Found by** a tester, a model.

**How it showed.** Every later run failed on a prepared statement that already existed.

**Cause.** The driver named its statements, and the pooler's session outlived the run.

**Fix.** The export prepares only unnamed statements.

**Cost.** Two more round trips a page.

**Test.** `TestEachTryConnectsAfreshWithADeadlineAtBothEnds`.
