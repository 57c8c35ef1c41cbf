# Backups on a group's former machines skip the roll call

**Found by** a tester, a model, on real processes.

**How it shows.** Move all the members to new machines, and later restore their backups on the old ones, which have not rebooted. The group signed terms below a final block, and gave out a registration's number twice.

**Cause.** The old machines' witnesses still matched, so the members resumed their votes.

**Fix.** [No vote outlasts its process](../votes-end-with-the-process.md). That also ends the cases which [an earlier mend](witness-left-behind.md) left to the operator.

**Cost.** Restarting a majority at once brings a roll call. That entry has the rest.

**Test.** `TestHomesThatWereLeftBehindHoldARollCall`, `TestNoDiskBringsAVoteWithIt`, and two flaws in `TestEachWeakerRuleBreaksAPromise`.
