# One fast clock holds back every later change

**Found by** a tester, a model, on real processes.

**How it shows.** A leader whose clock was a year fast enacted a change. No later change of the ledger's rules could begin before that date.

**Cause.** The leader's clock alone dated the enactment, and those dates never fall.

**Fix.** [A date that binds money needs most members' clocks](../most-clocks.md).

**Cost.** A wrong date that is already enacted stays.

**Test.** `TestNoDateBindsMoneyUntilMostClocksAgree` and `TestALeaderWithAWildClockHandsOver`.
