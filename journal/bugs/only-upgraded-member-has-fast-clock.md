# The only upgraded member's wrong clock was believed

**Found by** the model that fixed [the case of two](earlier-release-vouches-for-fast-clock.md). The next fixer showed it on the real programs.

**How it showed.** One member of three was upgraded, with a clock two hours fast. It came to lead, and claims took the hour's cap again.

**Cause.** The hellos of `babb51e` have no date, and such members counted as agreeing. We had thought that there was no second date to compare.

**Fix.** Their HTTP answers have one. An upgraded member reads the `Date` of each such member's `/healthz` four times a second. A member with no recent date now vouches for no clock. A leader that is outvoted passes the lead on, also to a member of that release.

**Cost.** That header is not signed, so whoever is on the members' network during the upgrade can make it agree, as it always counted before, or hold money up. A leader of `babb51e` still trusts its own clock.

**Tests.** `TestTheOnlyMemberThatTellsADateIsCheckedAgainstTheOthersClocks`, and `TestAMemberWithNoDateVouchesForNoClock`, whose last row was the open test. The script `upgrades/only-upgraded-member-has-fast-clock` failed before, and passes now.

The readings of clocks by HTTP, and the first test, went with protocol 8, since every member now tells its date.
