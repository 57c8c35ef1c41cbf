# `kestrel check` reported broken agreement after a late reset

**Found by** a model that read the checker.

**How it showed.** A reset came after the load had ended, and a node lacked the blocks that replaced the discarded ones.

**Cause.** At the first 410 the check took the load's own copy of that height, which was of the discarded fork. The next block did not build on it.

**Fix.** Above the load's last final block, every node is asked before that copy is used. If none has the replacement, the check fails and says so. It gives no verdict.

**Cost.** Such a run still can't be checked.

**Test.** `TestBlocksThatAResetDiscardedAfterTheLoadBreakNoAgreement` shows the false violation without the fix. Asking the other nodes has no test of its own.
