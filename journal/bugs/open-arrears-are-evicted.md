# Eight later replays made the ledger forget, or refuse, an earlier fork

**Found by** two testers, both models, on real processes.

**How it showed.** A holder was away while eight more resets each had a replay. Its payments then stayed `reverted` until they expired, whether or not their replay had begun.

**Cause.** The ledger kept the arrears of the newest eight forks, settled or not.

**Fix.** It keeps 20, which is what one record holds. Only arrears that are settled, or whose payments have all expired, make room. A byte in the batch says so, from protocol 9 on, so stored batches execute as before.

**Cost.** A 21st fork waits while 20 others are open.

**Test.** `TestOnlyArrearsThatAreClosedMakeRoom`.
