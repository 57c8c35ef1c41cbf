# A backup from before two replacements could not be restored

**Found by** a tester, a model, on the real programs.

**How it showed.** The backup waited for two members that were gone. Their successors' new homes waited to be called. No group formed.

**Cause.** The validators hold the newest list of members, but only a leader took it back.

**Fix.** The list is now signed by itself, and a node shows it to every member while none is ready. A member takes it only if it hears no majority, and its log ends before the list's date. So a second history's list can't end a sound group, which is why we had first thought that a quorum's word was needed. A quorum would not do either, since the backup may know none of today's validators.

**Not chosen.** Letting new homes take the list. They could then [form a group without the survivor](survivor-left-out-loses-registration.md). So if no home has any list, the operator still runs `group reform`, and the status now says so.

**Cost.** One more `members` entry after an upgrade, and after each new key. Nodes must be upgraded.

**Tests.** `TestABackupWhoseOtherMembersAreGoneLearnsTodaysFromTheNodes` and `TestOnlyALogFromBeforeARosterTakesItFromANode`.
