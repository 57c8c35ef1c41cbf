# `group status --check` passed a member that had just stopped

**Found by** a tester, a model, on the real programs.

**How it showed.** The check exited 0 right after a member was stopped, emptied and started. A rolling restart that is paced by it could stop two of three.

**Cause.** A hello counts for 2 s, and the leader still showed the last one.

**Fix.** The status gives the age of its oldest hello. The check asks again until every hello is from after its own start.

**Cost.** The check of a group takes a few tenths of a second more. A leader of `babb51e` tells no age.

**Tests.** `TestTheGroupsCheckTakesNoWordFromBeforeItBegan` and `TestTheStatusSaysHowOldItsWordOfAStoppedMemberIs`. The script failed before.
