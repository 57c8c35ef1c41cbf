# A stranger's overdraft stopped an account's statements

**Found by** a tester, a model, on real processes.

**How it showed.** With one archive, every statement from before the overdraft failed, and blamed the archive.

**Cause.** Nodes leave a failed payment out of its payee's list, and the check against the batches wanted it there.

**Fix.** That check and `Client.Scan` leave out the same payments as the nodes.

**Cost.** None.

**Test.** `TestWhatNodesLeaveOutOfTheirLists`.
