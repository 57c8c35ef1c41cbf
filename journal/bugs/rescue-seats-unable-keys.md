# A rescue took back keys that could not vote

**Found by** a tester, a model.

**How it showed.** One validator of four was suspended as unable, and a second died. The rescue seated the first again, and the new fork stood for over five minutes.

**Cause.** A rescue cleared every key that polled, and tested its set by polls alone. And only silence brought one.

**Fix.** A rescue tries its lists in order: the suspended who are unable stay so; then all the unable are listed; and only if the able can go on with neither do mere polls count. A rescue also comes when a quorum polls, but has not been able for 30 s.

**Cost.** Over a third of the stake that is unable for 30 s, as on hung disks, now brings a reset then, and not after `suspend_after`.

**Test.** `TestARescueSeatsNoKeyThatCannotVote` and `TestARescueListsAKeyThatPollsIfTheAbleNeedThat`. `TestAChainThatStandsStillGetsAListOnlyIfThatHelps` expected that case to wait, and now expects the rescue.
