# One fast clock renews the cap on claims

**Found by** a tester, a model, on real processes.

**How it shows.** Under a leader whose clock was two hours fast, claims took the hour's cap a second time within a minute.

**Cause.** The leader's clock alone said which claims were an hour old.

**Fix.** [A date that binds money needs most members' clocks](../most-clocks.md).

**Cost.** See that entry.

**Test.** `TestNoDateBindsMoneyUntilMostClocksAgree` and `TestALeaderWithAWildClockHandsOver`.
