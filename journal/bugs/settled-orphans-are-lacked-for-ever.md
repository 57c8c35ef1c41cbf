# A node lacked settled orphans for ever

**Found by** seed 138 of `TestReplaysUnderRandomFaults`, once the simulator's last check stopped asking the nodes whether a payment might wait.

**How it showed.** After a replay had ended, every uncovered order from about the time of the reset stayed `pending` until it expired.

**Cause.** Validators that had restarted still had the orphans' certificates, but not their headers, and nobody serves those once all is settled. So they took the orphans for unread. The check had excused the wait on the word of those same nodes.

**Fix.** A header counts as lacked only if the arrears have not settled its number.

**The check.** A payment may now wait past the end of a seed only for what the simulator knows itself: an orphan whose honest holders have all lost their disks, an old set with no honest quorum, or a validator that has pruned batches which a reset carried. The seed then goes on until the payment has entered, or final data rules it out and a node says `dropped`. About one replay's seed in a hundred needs that, and takes 20 to 100 s longer.

**Test.** `TestOrphansThatTheArrearsHaveSettledAreNotLacked` failed before.
