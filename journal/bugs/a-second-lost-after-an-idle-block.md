# A busy chain lost a second after an idle block

**Found by** reading the debug logs of 150 machines at 20,000 payments a second.

**How it showed.** A proposer that was three batches behind passed its turn on with an idle block. The next batch was then cut after 1.3 s, and the one after it was seven times the usual size.

**Cause.** A proposer waits a little for the runs that had come when its batch was due. After an idle block a batch is due at once, but that wait counted from when another idle block would be due, a second later. A proposer that always had a run to check waited all of it.

**Fix.** The wait counts from the turn's start.

**Cost.** None found.

**Test.** `TestABatchFollowsAnIdleBlockAtOnceInARush`, in which such a block took 1.5 s and now takes under 0.6.
