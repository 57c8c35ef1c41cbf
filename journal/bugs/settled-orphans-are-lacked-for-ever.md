# A node lacked settled orphans for ever

**Found by** seed 138 of `TestReplaysUnderRandomFaults`, once the simulator's last check stopped asking the nodes whether a payment might wait.

**How it showed.** After a replay had ended, every uncovered order from about the time of the reset stayed `pending` until it expired.

**Cause.** Validators that had restarted still had the orphans' certificates, but not their headers, and nobody serves those once all is settled. So they took the orphans for unread. The check had excused the wait on the word of those same nodes.

**Fix.** A header counts as lacked only if the arrears have not settled its number.

**The check.** A payment may now wait past the end of a seed only for what the simulator knows itself: an orphan whose honest holders have all lost their disks, an old set with no honest quorum, or a validator that has pruned batches which a reset carried. The seed then goes on until the payment has entered, or final data rules it out and a node says `dropped`. Two of 150 seeds needed that at first, and took 50 to 130 s longer on a loaded machine. After [one more fix](carried-batches-pass-for-a-hole.md), none of 480 did.

A payment that waits for money or a nonce behind a gap is excused as it was at `1d6938b0`, and not followed. A trial that followed those too passed on 290 seeds, three of which had one.

**Test.** `TestOrphansThatTheArrearsHaveSettledAreNotLacked` failed before.
