# One slow clock takes the notice off a rise of the fee

**Found by** a tester, a model, on real processes.

**How it shows.** A leader whose clock was two hours slow enacted a fee. Under the next leader it began at once, and a payment that had been waiting paid it.

**Cause.** The leader's clock alone dated the enactment.

**Fix.** [A date that binds money needs most members' clocks](../most-clocks.md).

**Cost.** See that entry.

**Test.** `TestNoDateBindsMoneyUntilMostClocksAgree` and `TestALeaderWithAWildClockHandsOver`.
