# A member that was taken back to the last release could credit a refused deposit

**Found by** a model that read an earlier fix.

**How it showed.** By reading. A refusal was final once every member ran this release, though any could still go back.

**Cause.** Only the manual kept a member from going back.

**Fix.** The anchor logs and tells a lasting refusal only once protocol 7 is on, which stops the last release. That replaces the list of members that heed refusals. It also keeps refusals out of the summaries that both releases must sign alike.

**Cost.** Until the switch, such a deposit gets `not_ready`.

**Test.** `TestNoRefusalIsFinalWhileAMemberMayRunTheLastRelease`, rewritten for a group in which all are upgraded. It does not run the last release.
