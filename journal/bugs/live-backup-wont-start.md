# A backup of the running anchor was refused as damaged

**Found by** a tester, a model, on real processes.

**How it showed.** `scp -O` takes a file's size and reads it later, so the copy had a newer header than its length. The anchor refused it.

**Cause.** The anchor took a short last file for damage, a rule from before it had a roll call.

**Fix.** A short last file is an older copy, as it is for nodes, and `reclog.OpenOriginal` is gone.

**Cost.** None: any older copy was already accepted.

**Tests.** `TestALogThatStopsShortIsAnOlderCopy` replaces the test that demanded the refusal.
